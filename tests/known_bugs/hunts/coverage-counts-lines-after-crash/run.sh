#!/bin/bash
# `coverage` counts the lines after a crash as reached, up to the next branch or call, though no run has got there.
# Cause: the translator notes a whole basic block when it takes it (journal/coverage.md), and coverage/src/lib.rs `Counter::add_run`
#   counts every statement in those bytes.
# Fix: when a block's first pass ends in a fault, cut it at that instruction. Or say in hunting.md that counts go by blocks.
. "$(dirname "$0")/../../lib/common.sh"
cat >db.c <<'C'
volatile int *page, committed, replied;
int main(int count, char **words) {
    if (count > 1) return 0;
    *page = 1;
    committed = 1;
    replied = 1;
}
C
gcc -g -O0 db.c -o db || unsure "no compiler"
count() {
    echo "{ general: { stop_time: 1s }, hosts: { db: { processes: [{ path: ./db, args: [$2] }] } } }" >db.yaml
    t run db.yaml --out $W/$1.run; t coverage $W/$1.run --lcov $W/$1.info || unsure "$(said)"
    runs=$(sed -n 's/^DA:6,//p' $W/$1.info)
}
count control early; [ "$runs" = 0 ] || unsure "control: '$runs' runs reached line 6"
count crash ''; [ "$runs" = 0 ] && gone "line 6 was not reached"
bug "the program crashed in line 4, and line 6 is counted as reached in $runs run"
