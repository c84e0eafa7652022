#!/bin/bash
# What goes wrong: a server prints its sign into a named pipe that `cat FIFO &` relays, and later exits with 1. The run passes.
# With `cat < FIFO &` it fails, as it should.
# Promise: checks.md#crashes: no shell can drop the status of the program that gave the sign, and a sign that a relay prints is its first writer's.
# Cause: kernel/src/supervisor/piped_signs.rs author_of_input looks only at descriptor 0 of the relay.
# Fix: remember the author in the reader when it reads from a pipe that has one, whatever the descriptor.
T=$(realpath "$1") && W=$(mktemp -d) || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export HOME=$W XDG_CACHE_HOME=$W/cache XDG_STATE_HOME=$W/state
mkdir "$W/s" && cd "$W/s" || exit 2
echo '{ general: { stop_time: 30s }, hosts: { h: { processes:
    [{ path: sh, args: /scenario/start.sh, ready: { prints: up }, expected_final_state: running }] } } }' > s.yaml
try() {
    echo "mkfifo log; cat $2 log & perl -le '\$| = 1; print q(up); sleep 3; $3' > log; sleep 1d" > start.sh
    "$T" run s.yaml --out "../$1" >&2
    echo $?
}
[ "$(try sound '' 'sleep 99')" = 0 ] && [ "$(try control '<' 'exit 1')" = 1 ] || exit 2
case $(try it '' 'exit 1') in 0) echo "the dead server passes"; exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
