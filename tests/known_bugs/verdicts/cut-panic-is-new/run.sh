#!/bin/bash
# What goes wrong: a host loses its power while a known panic is being printed, and the sweep calls that a new failure.
# The cause: the signature then has `reported` for the exit and no place, and signatures are compared whole.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

cat > db.sh <<'END'
[ -e panicked ] && exec sleep 100
touch panicked; sync; sleep 1
echo 'panic: assignment to entry in nil map' >&2
sleep 0.05
printf '\ngoroutine 1 [running]:\nmain.recoverLog()\n\t/src/kv.go:15 +0x8d\n' >&2
exit 2
END
night() {
    cat > night.yaml <<END
general: { stop_time: 10s }
hosts: { db: { processes: [{ path: sh, args: /scenario/db.sh, expected_final_state: running }] } }
faults: [$2]
END
    timeout 100 "$TIDELOCK" sweep night.yaml --seeds 1 --store "../$1" "${@:3}" > "../$1.log" 2>&1
    status=$?
}
night first ''
grep -q 'exited with 2: panic' ../first.log || unknown "the first night has no panic"
night second '{ do: crash, at: 1030ms, for: 1s }' --known ../first
grep -q 'new: .*nil map' ../second.log && broken "the known panic is new"
[ $status = 0 ] && grep -q '1 ongoing' ../second.log && fixed "it is ongoing"
unknown "exit status $status"
