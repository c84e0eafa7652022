#!/bin/bash
# What goes wrong: a service writes 80 MiB to /dev/shm, which has 64 in Docker, and the run passes.
# The promise: what can change a verdict is exact, is refused, or stops the run by name.
# The cause: compose/src/omissions.rs only prints such keys, and nothing writes this default.
# A fix: give each container's /dev/shm that size, and make the other keys exact or stop by name.
. "$(dirname "$(realpath "$0")")/../../known/lib/common.sh"
mkdir bin && cp "$(command -v busybox)" bin/ && tar cf layer bin || unsure "it needs a static busybox"
echo '{"architecture":"amd64","os":"linux"}' > config.json
echo '[{"Config":"config.json","RepoTags":["box:1"],"Layers":["layer"]}]' > manifest.json
tar cf box.tar layer config.json manifest.json
try() {
    echo "services: { a: { image: 'box:1', command: busybox dd if=/dev/zero of=/dev/shm/f bs=1M count=${1%m} } }" > compose.yaml
    "$tidelock" import compose.yaml --pull never --out "$1.yaml" || unsure "it is not imported"
    simulate "$1" < "$1.yaml"
}
try 16m
[ $status = 0 ] || unsure "the control exited with $status"
try 80m
must_not_pass 80m
[ -n "$passed" ] && present "80 MiB fit into /dev/shm"
gone "the size counts"
