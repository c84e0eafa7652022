#!/bin/bash
# What goes wrong: one worker after another is killed from outside while it runs one sound seed, and never in a control run.
#   The seed is then set aside.
# Cause: a seed that kills its workers leaves the same records.
# Fix: none; see journal/bugs/healthy-seed-set-aside.md.
. "$(dirname "$(realpath "$0")")/../lib/fleet.sh"

mkdir project
cat > project/s.yaml <<'END'
general: { stop_time: 1s }
hosts: { a: { processes: [{ path: /bin/true }] } }
checks: [{ run: [sh, -c, '[ $TIDELOCK_SEED = 1 ] || { touch $SIGN; sleep 20; }'] }]
END
export SIGN=$W/busy
plan 127.0.1.1 127.0.1.1,127.0.1.2; up a s1 s2; whole
t sweep project/s.yaml --seeds 1..2 --lease 1s --store s --detach $F || unsure "$(said)"
is_aside() { t results s $F; grep -q 'workers died' out; }
has_news() { [ -e busy ] || is_aside; }
for _ in {1..10}; do
    start w1 --allow-checkers
    within 300 has_news || unsure "no worker took the seed"
    stop w1
    rm -f busy
    is_aside && bug "a sound seed was set aside"
done
gone "the seed outlasted ten workers"
