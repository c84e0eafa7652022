#!/bin/bash
# What goes wrong: a command that fails as process 1 passes.
# The promise: what can change a verdict is exact, is refused, or stops the run by name.
# The cause: a host has one namespace of ids, and every shell asks for its own, so no stop can tell when that matters.
# A fix: give each container a namespace.
. "$(dirname "$(realpath "$0")")/../../known/lib/common.sh"
mkdir bin && cp "$(command -v busybox)" bin/ && tar cf layer bin || unsure "it needs a static busybox"
echo '{"architecture":"amd64","os":"linux"}' > config.json
echo '[{"Config":"config.json","RepoTags":["box:1"],"Layers":["layer"]}]' > manifest.json
tar cf box.tar layer config.json manifest.json
try() {
    echo "services: { a: { image: 'box:1', $2 command: [busybox, sh, -c, 'test \$\$\$\$ != 1'] } }" > compose.yaml
    "$tidelock" import compose.yaml --pull never --out "$1.yaml" || unsure "it is not imported"
    simulate "$1" < "$1.yaml"
}
try init "init: true,"
[ $status = 0 ] || unsure "the control exited with $status"
try first
must_not_pass first
[ -n "$passed" ] && present "the command is not process 1"
gone "it is process 1, or the run stops"
