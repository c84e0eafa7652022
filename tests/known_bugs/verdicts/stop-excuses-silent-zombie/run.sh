#!/bin/bash
# What goes wrong: `worker & exec sleep 1d` fails the run if the worker exits with 3, but passes if a restart follows.
# Promise: a fault excuses only what it did.
# Cause: the parent might yet have collected that status. journal/bugs/later-stop-forgets-zombie.md has what was tried.
tidelock=$(realpath "$1") && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
mkdir "$work/s" && cd "$work/s" || exit 2
echo 'perl -e "exit 3 if mkdir once" & exec sleep 1d' > start.sh
status() {
    echo "{ general: { stop_time: 60s }, faults: [$2], hosts: { h: { processes:
        [{ path: sh, args: /scenario/start.sh, expected_final_state: running }] } } }" > s.yaml
    "$tidelock" run s.yaml --out "../$1" > /dev/null 2>&1
    echo $?
}
[ "$(status control)" = 1 ] || { echo "the control doesn't fail"; exit 2; }
case $(status restarted '{ do: restart, at: 50s }') in
    0) echo "the restart excuses the worker"; exit 1 ;;
    1) exit 0 ;;
    *) exit 2 ;;
esac
