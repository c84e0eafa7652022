#!/bin/bash
# Two modes in another user's folder of /proc. Linux lets nobody else list `ns`, and denies `maps` only when it is opened.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
echo 'ls /proc/1/ns > /dev/null 2>&1 || echo closed; test -r /proc/1/maps && echo readable; true' > scenario/script
echo '{ general: { stop_time: 1s }, hosts: { host: { processes: [{ path: sh, args: /scenario/script }] } } }' > scenario/scenario.yaml
"$tidelock" run scenario/scenario.yaml --out run > /dev/null 2>&1 || exit 2
[ "$(cat run/hosts/host/*.stdout 2> /dev/null)" = $'closed\nreadable' ] && exit 0
echo "/proc/1/ns can be listed, or access denies /proc/1/maps"
exit 1
