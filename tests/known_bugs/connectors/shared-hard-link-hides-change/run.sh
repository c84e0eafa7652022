#!/bin/bash
# What goes wrong: a service changes a file of a shared volume through a hard link. Another reads the old contents, and the run passes.
# The promise: no run passes in which one copy misses a change of the other.
# The cause: filesystem/sharing.rs records a change only under the name that was opened.
# A fix: count link() as a change of its source, whose count of links it does change.
tidelock=$(realpath "$1"); dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
export XDG_CACHE_HOME=$dir/cache XDG_STATE_HOME=$dir/state
unsure() { echo "can't tell: $*"; exit 2; }
simulate() { rm -rf r; "$tidelock" run s.yaml --out r > out 2>&1; status=$?; }
mkdir -p bin && cp "$(command -v busybox)" bin/ && ln -s busybox bin/sh && tar cf layer bin || unsure "it needs a static busybox"
echo '{"architecture":"amd64","os":"linux"}' > config.json
echo '[{"Config":"config.json","RepoTags":["box:1"],"Layers":["layer"]}]' > manifest.json
tar cf box.tar layer config.json manifest.json
imported() { cat > in.yaml; rm -f s.yaml; "$tidelock" import in.yaml --pull never --out s.yaml > out 2>&1 || unsure "$(cat out)"; simulate; }
mkdir d; echo old > d/f
try() {
    imported <<< "services: { a: { image: 'box:1', volumes: ['./d:/v'], command: [sh, -ec, 'busybox ln /v/f /v/g; echo new > /v/$1'] }, b: { image: 'box:1', volumes: ['./d:/v'], command: [sh, -c, 'busybox sleep 2; busybox grep old /v/f'] } }"
}
try f
grep -q SharedVolume out || unsure "the control exited with $status"
try g
[ $status = 0 ] && { echo "present: b has read the old contents"; exit 1; }
echo gone
