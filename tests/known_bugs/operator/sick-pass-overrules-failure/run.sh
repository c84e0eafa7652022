#!/bin/bash
# What goes wrong: a checker rightly fails every seed. The sweep is resumed where its judge is missing, and then passes.
# Cause: a failure for which no pass has vouched gives way to a later pass, since the first machine may have been the sick one.
# Fix: none; see journal/bugs/sick-machine-checker-believed.md.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

mkdir project
cat > project/s.yaml <<'END'
general: { stop_time: 1s }
hosts: { a: { processes: [{ path: /bin/echo, args: violation }] } }
checks: [{ run: [sh, -c, '! $JUDGE violation a/*.stdout'] }]
END
sweep="sweep project/s.yaml --seeds 1..2 --jobs 1 --store store"
JUDGE=grep t $sweep
[ $rc = 1 ] || unsure "the control didn't fail: $(said)"
JUDGE=no-such-judge t $sweep
[ $rc = 0 ] && bug "true failures were overruled: $(said)"
[ $rc = 1 ] || unsure "$(said)"
gone "$(said)"
