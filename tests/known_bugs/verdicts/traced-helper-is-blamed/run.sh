#!/bin/bash
# What goes wrong: under `set -x`, `[ -f seed ] && load &` before `exec server` fails the run.
# Promise: a correct program passes.
# Cause: the shell's trace counts as a complaint. See journal/bugs/shutdown-blames-finished-helper.md.
tidelock=$(realpath "$1") && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
mkdir "$work/s" && cd "$work/s" || exit 2
echo '{ general: { stop_time: 30s }, hosts: { h: { processes:
    [{ path: sh, args: /scenario/start.sh, expected_final_state: running }] } } }' > s.yaml
status() {
    echo "set $2; (sleep 2; [ -f seed ] && cat seed) & exec sleep 1d" > start.sh
    "$tidelock" run s.yaml --out "../$1" > /dev/null 2>&1
    echo $?
}
[ "$(status control +x)" = 0 ] || { echo "the control doesn't pass"; exit 2; }
case $(status traced -x) in
    0) exit 0 ;;
    1) echo "the helper is blamed"; exit 1 ;;
    *) exit 2 ;;
esac
