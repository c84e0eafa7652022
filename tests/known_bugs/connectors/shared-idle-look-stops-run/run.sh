#!/bin/bash
# What goes wrong: two replicas run `chown 7` for a shared volume, and the run stops with SharedVolume.
# The promise: a correct system gets its result.
# The cause: the tool first asks for the status, just as a program does that acts on the answer.
# A fix: tell the other hosts of a new owner, mode or size, so that the second gets the true answer.
. "$(dirname "$(realpath "$0")")/../../known/lib/common.sh"
mkdir bin && cp "$(command -v busybox)" bin/ && tar cf layer bin || unsure "it needs a static busybox"
echo '{"architecture":"amd64","os":"linux"}' > config.json
echo '[{"Config":"config.json","RepoTags":["box:1"],"Layers":["layer"]}]' > manifest.json
tar cf box.tar layer config.json manifest.json
try() {
    echo "services: { a: { image: 'box:1', scale: $1, volumes: ['v:/v'], command: busybox chown 7 /v } }" > compose.yaml
    "$tidelock" import compose.yaml --pull never --out "of$1.yaml" || unsure "it is not imported"
    simulate "run$1" < "of$1.yaml"
}
try 1
[ $status = 0 ] || unsure "the control exited with $status"
try 2
case $status in
    0) gone "both may set the owner" ;;
    3) present "an owner that both set stops the run" ;;
    *) unsure "exit $status" ;;
esac
