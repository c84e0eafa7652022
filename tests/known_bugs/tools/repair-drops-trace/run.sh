#!/bin/bash
# The record of a finished run rots. A repair with --keep-failing-only only screens it, so it can be fetched no more.
T=$(realpath "$1"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
export XDG_CACHE_HOME=$W/.tidelock-cache
mkdir scenario
echo '{general: {stop_time: 1s}, hosts: {a: {processes: [{path: /bin/true}]}}}' > scenario/s.yaml
"$T" sweep scenario/s.yaml --seeds 1 --jobs 1 --store store || exit 2
"$T" results store --json | grep -q passed || exit 2
for record in store/seeds/1/*.json; do rm "$record" && echo rotten > "$record" || exit 2; done
"$T" sweep scenario/s.yaml --seeds 2 --jobs 1 --store store --verify --keep-failing-only || exit 2
"$T" collect store || exit 2
"$T" results store > said || exit 2
cat said
grep -Eq '^1 +passed' said && exit 0
grep -Eq '^1 +screened' said && exit 1
exit 2
