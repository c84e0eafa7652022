#!/bin/bash
# A guest appends to a bound file, and reads none of it. The store gets what the file held before.
tidelock=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
mkdir data && echo CANARY > data/log
echo '{general: {stop_time: 1s}, hosts: {a: {files: {/data: {bind: data}}, processes: [{path: /bin/sh, args: [-c, "echo more >> /data/log"]}]}}}' > s.yaml
"$tidelock" sweep s.yaml --seeds 1 --jobs 1 --store store || exit 2
rm -rf data cache
"$tidelock" fetch store --seed 1 --out run || exit 2
! grep -r CANARY run store/contents || { echo "the store has what no guest has read"; exit 1; }
