#!/bin/bash
# What goes wrong: a service with half a processor asserts that it has no limit, and the run passes.
# The promise: what can change a verdict is exact, is refused, or stops the run by name.
# The cause: compose/src/omissions.rs only prints such keys.
# A fix: make such keys exact or stop by name.
. "$(dirname "$(realpath "$0")")/../../known/lib/common.sh"
mkdir bin && cp "$(command -v busybox)" bin/ && tar cf layer bin || unsure "it needs a static busybox"
echo '{"architecture":"amd64","os":"linux"}' > config.json
echo '[{"Config":"config.json","RepoTags":["box:1"],"Layers":["layer"]}]' > manifest.json
tar cf box.tar layer config.json manifest.json
try() {
    echo "services: { a: { image: 'box:1', $2 command: busybox grep max /sys/fs/cgroup/cpu.max } }" > compose.yaml
    "$tidelock" import compose.yaml --pull never --out "$1.yaml" || unsure "it is not imported"
    simulate "$1" < "$1.yaml"
}
try free
[ $status = 0 ] || unsure "the control exited with $status"
try half "cpus: 0.5,"
must_not_pass half
[ -n "$passed" ] && present "a limit on processors doesn't show"
gone "the limit counts"
