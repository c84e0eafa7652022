#!/bin/bash
# What goes wrong: a checker rightly fails every seed. Its judge goes missing during the sweep, which then passes.
# Cause: a failure for which no pass has vouched gives way to a later pass, since the first machine may have been the sick one.
# Fix: none; see journal/bugs/sick-machine-checker-believed.md.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

mkdir project
cat > project/s.yaml <<'END'
general: { stop_time: 1s }
hosts: { a: { processes: [{ path: /bin/echo, args: violation }] } }
checks: [{ run: [sh, -c, '[ $TIDELOCK_SEED != "$LOST_AT" ] || rm "$JUDGE"; ! "$JUDGE" violation a/*.stdout'] }]
END
sweep="sweep project/s.yaml --seeds 1..2 --jobs 1 --rerun-percent 0 --store"
ln -s "$(command -v grep)" judge
export JUDGE=$PWD/judge
t $sweep control
[ $rc = 1 ] || unsure "the control didn't fail: $(said)"
LOST_AT=2 t $sweep store
[ $rc = 0 ] && bug "true failures were overruled: $(said)"
[ $rc = 1 ] || unsure "$(said)"
gone "$(said)"
