#!/bin/bash
# What goes wrong: a fleet's sweep is refused for a new file that no guest has asked for, since its name is like those that guests draw.
# Cause: the store lists which such names the folder has, so that workers can answer for all others.
# Fix: none yet; see journal/bugs/namesake-stops-sweep.md.
. "$(dirname "$(realpath "$0")")/../lib/fleet.sh"

mkdir project
echo '{ general: { stop_time: 1s }, hosts: { a: { processes: [{ path: /bin/mktemp, args: /scenario/XXXXXX.log }] } } }' > project/s.yaml
plan 127.0.1.1 127.0.1.1,127.0.1.2; up a s1 s2; whole
sweep() { t sweep project/s.yaml --seeds "$1" --store s --detach $F; }
sweep 1..4 && sweep 1..5 || unsure "$(said)"
touch project/sweep.log
sweep 1..6 && gone "the sweep went on"
grep -q 'a file such as' out || unsure "$(said)"
bug "a file that no guest has asked for stopped the sweep"
