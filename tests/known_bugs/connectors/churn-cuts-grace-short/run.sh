#!/bin/bash
# Churn's `leave: stop` doesn't wait for `grace`: the power goes after half of the absence, whatever `grace` says, and nothing tells of it.
# With `offline: 10s`, the low end of the manual's example, a server that takes 8 s to shut down is cut off after 5.
# So a correct server loses what it saves at its exit, and fails its check; and one that panics at the end of its shutdown passes.
# Cause: `Absence::halts_by` in crates/protocol/src/world/lifecycle.rs takes the less of `grace` and half the absence.
# Fix: count `offline` from the end of the grace, or delay the return. At the least, refuse an `offline` under twice the `grace`, or be undecided when a stop is cut short.
. "$(dirname "$0")/../../lib/common.sh"
cat > server.sh <<'END'
[ -e dirty ] && echo "LOST: the last shutdown was not clean"
touch dirty
trap 'sleep 8; eval "$1"' TERM
sleep infinity & wait
END
try() {
    cat > "$1.yaml" <<END
general: { stop_time: 100s }
hosts: { db: { processes: [{ path: bash, args: [/scenario/server.sh, '$3'], expected_final_state: running }] } }
faults: [{ do: churn, hosts: db, online: 20s, between: 0s..30s, offline: $2, leave: stop, grace: 30s }]
$4
END
    t run "$1.yaml" --out "$W/$1.run"
}
check='checks: [{ must_not_print: LOST }]' right='rm dirty; exit 0' wrong='kill -SEGV $$'
try right-long 70s "$right" "$check"; [ $rc = 0 ] || unsure "a correct server and a long absence give $rc: $(said)"
try wrong-long 70s "$wrong"; [ $rc = 1 ] || unsure "a crash and a long absence give $rc: $(said)"
found=
try right-short 10s "$right" "$check"
[ $rc = 2 ] && gone "refused: $(said 3)"
[ $rc = 1 ] && ! grep -qi 'could not be decided' "$W/out" && found+="a correct server fails: $(grep -m1 ^failed "$W/out"). "
try wrong-short 10s "$wrong"; [ $rc = 0 ] && found+="One that crashes 8 s into its grace passes."
[ -z "$found" ] || bug "$found"
gone "both get their grace"
