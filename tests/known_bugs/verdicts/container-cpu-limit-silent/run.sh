#!/bin/bash
# What goes wrong: a job overruns the `ulimits: { cpu: [1, 1] }` of its container (as imported from Compose), and passes. The same
# limit by `ulimit -t 1` kills it.
# Promise: limits.md: by default an RLIMIT_CPU that is due within 10 s has its host counted. A program that fails on Linux does not pass.
# Cause: only prlimit64 calls timer::announce (kernel/src/syscall/settings.rs). Limits that the supervisor gives a container do not.
# Fix: arm and announce SOFT_CPU_LIMIT where the limits of a container are applied.
# Controls: it fails with `ulimit -t 1`, and passes with no limit.
T=$(realpath "$1") && W=$(mktemp -d) || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export HOME=$W XDG_CACHE_HOME=$W/cache XDG_STATE_HOME=$W/state
mkdir "$W/s" && cd "$W/s" || exit 2
gcc -x c -O2 -o job - <<< 'int main(void) { for (volatile long i = 0; i < 20000000; i++) {} }' || exit 2
try() {
    echo "{ general: { stop_time: 60s }, hosts: { h: { cpu_speed: 10 MHz, $4 processes:
        [{ path: sh, args: [-c, '$3 /scenario/job; exit \$?'], container: { $2 } }] } } }" > s.yaml
    "$T" run s.yaml --out "../$1" >&2
    echo $?
}
[ "$(try free)" = 0 ] && [ "$(try shell '' 'ulimit -t 1;')" = 1 ] || exit 2
[ "$(try counted 'ulimits: { cpu: [1, 1] }' '' 'execution: counted,')" = 1 ] || exit 2
case $(try it 'ulimits: { cpu: [1, 1] }') in 0) echo "the overrun passes"; exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
