#!/bin/bash
# What goes wrong: with its scenario and an empty cache, a sweep that has all its results makes a run.
# Fix: none; see journal/bugs/resume-repeats-seed.md.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

mkdir project
echo '{ general: { stop_time: 1s }, hosts: { a: { processes: [{ path: /bin/date }] } } }' > project/s.yaml
sweep="sweep project/s.yaml --seeds 1..2 --jobs 1 --store store"
# Runs are made in a child process.
makes_a_run() {
    strace -f -b execve -e execve -o calls "$T" $sweep > out 2>&1 || unsure "$(said)"
    [ "$(grep -c 'execve(' calls)" -gt 1 ]
}
t $sweep || unsure "$(said)"
makes_a_run && unsure "the control made a run with its cache"
XDG_CACHE_HOME=$W/new-cache makes_a_run || gone "nothing was run"
bug "a finished seed was run again"
