#!/bin/bash
# What goes wrong: a service writes 8 MiB to a tmpfs of 1 MiB, which Docker would refuse, and the run passes.
# The promise: what can change a verdict is exact, is refused, or stops the run by name.
# The cause: compose/src/omissions.rs only prints these keys, and a tmpfs has no room of its own.
# A fix: count each mount's bytes and a container's tasks, and stop by name at the limit, as for memory.
. "$(dirname "$(realpath "$0")")/../../known/lib/common.sh"
mkdir bin && cp "$(command -v busybox)" bin/ && tar cf layer bin || unsure "it needs a static busybox"
echo '{"architecture":"amd64","os":"linux"}' > config.json
echo '[{"Config":"config.json","RepoTags":["box:1"],"Layers":["layer"]}]' > manifest.json
tar cf box.tar layer config.json manifest.json
try() {
    echo "services: { a: { image: 'box:1', tmpfs: '/t:size=$1', command: busybox dd if=/dev/zero of=/t/f bs=1M count=8 } }" > compose.yaml
    "$tidelock" import compose.yaml --pull never --out "$1.yaml" || unsure "it is not imported"
    simulate "$1" < "$1.yaml"
}
try 16m
[ $status = 0 ] || unsure "the control exited with $status"
try 1m
must_not_pass 1m
[ -n "$passed" ] && present "8 MiB fit a tmpfs of 1 MiB"
gone "the size counts"
