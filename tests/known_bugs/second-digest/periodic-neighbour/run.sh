#!/bin/bash
# One seed of 65 hosts alone, and then on a core that it shares with a process which is busy at each of the kernel's ticks.
tidelock=$(realpath "$1")
sources=$(dirname "$(realpath "$0")")/../../../programs
folder=$(mktemp -d) || exit 2
trap 'kill $neighbour; rm -rf "$folder"' EXIT
cd "$folder" && mkdir scenario || exit 2
gcc -O2 -pthread -o scenario/job "$sources/quick_job.c" && gcc -O2 -o neighbour "$sources/periodic_neighbour.c" || exit 2
echo '{ general: { stop_time: 2s }, hosts: { host: { processes: [{ path: ./job }] },
  idle: { count: 64, processes: [{ path: "true" }] } } }' > scenario/scenario.yaml
digest() { rm -rf run; "$@" "$tidelock" run scenario/scenario.yaml --workers 1 --out run 2>&1 | grep '^digest'; }
free=$(digest) || exit 2
core=$(taskset -cp $$ | grep -oE '[0-9]+$')
taskset -c "$core" ./neighbour &
neighbour=$!
for _ in 1 2 3; do
    shared=$(digest taskset -c "$core") || exit 2
    [ "$shared" = "$free" ] || { echo "$free, and then $shared"; exit 1; }
done
