#!/bin/bash
# A `pause` that never ends, as listed with no `for` or left by chaos's `may_stay`, is missing from the "last faults" of `results --failures`,
# the report and JUnit, though it is the failure's only cause. The same pause with a `for` is shown.
# Cause: hunt/src/examples.rs `is_brief_delay` takes a strike with no length for a brief one (`lasts.is_none_or`), which is true only of
#   short reads and writes.
# Fix: count only those two as brief when they have no length.
. "$(dirname "$0")/../../lib/common.sh"
shown() {
    cat >db.yaml <<Y
general: { stop_time: 40s }
hosts:
  db: { processes: [{ path: sh, args: [-c, 'while sleep 1; do echo tick; done'], expected_final_state: running }] }
faults: [{ do: pause, hosts: db, at: 10s$2 }]
checks: [{ must_print: tick, from: 20s }]
Y
    t sweep db.yaml --seeds 1..2 --store $W/$1; [ $rc = 1 ] || unsure "$(said)"
    t results $W/$1 --failures
    grep -q '10\.0*s db: pause' $W/out
}
shown control ', for: 30s' || unsure "control: a pause of 30 s is not shown"
shown endless '' && gone "the pause is shown"
bug "the pause at 10 s that caused the failure is not among its last faults"
