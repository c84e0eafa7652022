#!/bin/bash
# What goes wrong: a tmpfs of 1 MiB holds three open and unlinked files of 900 kB, as tmpfile() and nginx make them, and the run passes.
# So does an emptyDir of 1Mi with 900 kB in each of two subPaths.
# The promise: the run stops with MountFull at a write that leaves more in the mount.
# The cause: the recount in filesystem/sizes.rs walks only names. Each subPath gets the whole size for itself.
# A fix: keep unlinked files in the tally until they are freed, and share one tally among the parts of a volume.
tidelock=$(realpath "$1"); dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
export XDG_CACHE_HOME=$dir/cache XDG_STATE_HOME=$dir/state
unsure() { echo "can't tell: $*"; exit 2; }
simulate() { rm -rf r; "$tidelock" run s.yaml --out r > out 2>&1; status=$?; }
mkdir -p bin && cp "$(command -v busybox)" bin/ && ln -s busybox bin/sh && tar cf layer bin || unsure "it needs a static busybox"
echo '{"architecture":"amd64","os":"linux"}' > config.json
echo '[{"Config":"config.json","RepoTags":["box:1"],"Layers":["layer"]}]' > manifest.json
tar cf box.tar layer config.json manifest.json
imported() { cat > in.yaml; rm -f s.yaml; "$tidelock" import in.yaml --pull never --out s.yaml > out 2>&1 || unsure "$(cat out)"; simulate; }
try() {
    script=
    for fd in 3 4 5; do script+="exec $fd> /t/$fd; $1 /t/$fd; busybox head -c 900000 /dev/zero >&$fd; "; done
    imported <<< "services: { a: { image: 'box:1', tmpfs: '/t:size=1m', command: [sh, -ec, '$script'] } }"
}
try :
grep -q MountFull out || unsure "the control exited with $status"
try "busybox rm"
[ $status = 0 ] && { echo "present: unlinked files take no room"; exit 1; }
imported <<< "{ apiVersion: v1, kind: Pod, metadata: { name: t }, spec: { restartPolicy: Never, volumes: [{ name: v, emptyDir: { sizeLimit: 1Mi, medium: Memory } }],
  containers: [{ name: c, image: 'box:1', volumeMounts: [{ name: v, mountPath: /a, subPath: a }, { name: v, mountPath: /b, subPath: b }],
  command: [sh, -c, 'busybox head -c 900000 /dev/zero | busybox tee /a/f > /b/f'] }] } }"
[ $status = 0 ] && { echo "present: each subPath has the whole size"; exit 1; }
echo gone
