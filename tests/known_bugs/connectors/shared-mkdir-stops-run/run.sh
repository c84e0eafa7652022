#!/bin/bash
# What goes wrong: two replicas run `mkdir -p` for one folder of a shared volume, and the run stops with SharedVolume.
# The promise: a correct system gets its result.
# The cause: each copy's mkdir succeeds, just as it would for two holders of a lock.
# A fix: tell the other hosts of a new folder, so that the second gets EEXIST.
. "$(dirname "$(realpath "$0")")/../../known/lib/common.sh"
mkdir bin && cp "$(command -v busybox)" bin/ && tar cf layer bin || unsure "it needs a static busybox"
echo '{"architecture":"amd64","os":"linux"}' > config.json
echo '[{"Config":"config.json","RepoTags":["box:1"],"Layers":["layer"]}]' > manifest.json
tar cf box.tar layer config.json manifest.json
try() {
    echo "services: { a: { image: 'box:1', scale: $1, volumes: ['v:/v'], command: busybox mkdir -p /v/logs } }" > compose.yaml
    "$tidelock" import compose.yaml --pull never --out "of$1.yaml" || unsure "it is not imported"
    simulate "run$1" < "of$1.yaml"
}
try 1
[ $status = 0 ] || unsure "the control exited with $status"
try 2
case $status in
    0) gone "both may make the folder" ;;
    3) present "a folder that both make stops the run" ;;
    *) unsure "exit $status" ;;
esac
