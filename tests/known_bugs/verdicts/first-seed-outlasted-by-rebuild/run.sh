#!/bin/bash
# What goes wrong: a file that was there when the sweep began is removed by a build, and is still away when the first seed ends.
# All seeds are stored as failed, the sweep exits with 1, and once the file is back the same command is refused for good.
# Promise: sweeps.md: a seed that needs a file which has changed since the sweep began stops the sweep with 2, and the same command goes on.
# Cause: sweep/src/origin.rs require_no_gap refuses a loss only if the file is back by then. A later seed is refused either way.
# Fix: refuse every loss, as require_older does. The same command then goes on, with or without the file.
# The checker only times the removal: its 127 gives the first try no result, so the second is still the first of the store.
T=$(realpath "$1") && W=$(mktemp -d) || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export HOME=$W XDG_CACHE_HOME=$W/cache XDG_STATE_HOME=$W/state
mkdir "$W/s" && cd "$W/s" || exit 2
cat > s.yaml <<END
general: { stop_time: 5s }
hosts: { a: { processes: [{ path: cat, args: /scenario/plugin }] } }
checks: [{ run: [sh, -c, 'if rm "$W/build" 2> /dev/null; then rm "$W/s/plugin"; exit 127; fi'] }]
END
sweep() { "$T" sweep s.yaml --seeds 1..2 --jobs 1 --store "../$1" >&2; echo $?; }
echo same > plugin
[ "$(sweep control)" = 0 ] || exit 2
touch ../build
first=$(sweep it)
[ ! -e plugin ] || exit 2
echo same > plugin
case $first,$(sweep it) in 1,[12]) echo "sound seeds are stored as failed"; exit 1 ;; [02],0) exit 0 ;; *) exit 2 ;; esac
