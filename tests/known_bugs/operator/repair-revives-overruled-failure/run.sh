#!/bin/bash
# What goes wrong: a seed that had passed is NONDETERMINISTIC after `sweep --verify` has rebuilt the journal.
# Cause: the repair gets both verdicts back from the traces, and only the journal said that one was overruled.
# Fix: none yet; see journal/bugs/repair-revives-overruled-failure.md.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

mkdir project
cat > project/s.yaml <<'END'
general: { stop_time: 1s }
hosts: { a: { processes: [{ path: /bin/true }] } }
checks: [{ run: [sh, -c, '[ $MACHINE = sound ]'] }]
END
sweep() { t sweep project/s.yaml --seeds 1 --store store "$@"; }
MACHINE=sick sweep; [ $rc = 1 ] || unsure "$(said)"
export MACHINE=sound
sweep || unsure "$(said)"
rm store/ledger.journal || unsure "the store has no journal"
sweep --verify && gone "the seed still passes"
grep -q NONDETERMINISTIC out || unsure "$(said)"
bug "the repair brought the overruled failure back"
