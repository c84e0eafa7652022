#!/bin/bash
# A finished sweep is given again on a machine that has no cache, and starts a process for a run.
tidelock=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
echo text > conf
echo '{general: {stop_time: 1s}, hosts: {a: {processes: [{path: /bin/cat, args: [/scenario/conf]}]}}}' > s.yaml
sweep=("$tidelock" sweep s.yaml --seeds 1 --rerun-percent 0 --jobs 1 --store store)
XDG_CACHE_HOME=$work/old "${sweep[@]}" || exit 2
XDG_CACHE_HOME=$work/new strace -f -b execve -e trace=execve -o calls "${sweep[@]}" || exit 2
! grep -q run-for-worker calls || { echo "a finished seed was run again"; exit 1; }
