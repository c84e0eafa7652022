#!/bin/bash
# A run's folder of a few KB keeps `verify` busy for hours, because holes are hashed like data.
tidelock=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
echo '{general: {stop_time: 1s}, hosts: {a: {processes: [{path: /bin/true}]}}}' > s.yaml
"$tidelock" run s.yaml --workers 1 --out run || exit 2
truncate --size 8T run/hosts/a/*.stdout || { echo "this file system has no such large files"; exit 2; }
timeout --signal KILL 3 "$tidelock" verify run
[ $? != 137 ] || { echo "it is still hashing holes"; exit 1; }
