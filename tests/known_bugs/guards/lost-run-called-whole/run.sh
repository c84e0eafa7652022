#!/bin/bash
# A seed that a checker first failed for lack of a library, and then passed, is nondeterministic in the audit's eyes alone. If
# its copies go, `fleet status` calls the fleet whole and says that no worker can make the run again, while `results` calls it lost.
# Cause: Divergences::apply in fleet/src/audit/divergence.rs ignores Event::Doubted, which History::add obeys.
# Fix: have the audit leave out the doubted attempts, by the same rule as History.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/small.sh"
cat > s.yaml <<END
general: { stop_time: 5s }
hosts: { a: { processes: [{ path: echo, args: hello }] } }
checks: [{ run: [test, -e, $W/library] }]
END
start_fleet
sweep() { t sweep s.yaml --seeds 1 --store "$1" --fleet "$PLAN"; }
state() { timeout 60 "$T" results "$1" --fleet "$PLAN" --json --all 2>/dev/null | jq -r .state; }
# lose STORE: with no worker about, the shelves lose all copies. Leaves the exit status of `fleet status` in $rc.
lose() {
    [ "$(state "$1")" = finished ] && within 30 whole || unsure "$1 isn't finished: $(said 2)"
    slay w; rm -f "$W"/s?.data/blobs/*/*
    t fleet audit "$PLAN"
    [ "$(state "$1")" = lost ] || unsure "$1 is $(state "$1"), and not lost"
    whole
}
worker w --allow-checkers --cache "$W/w.cache"
touch "$W/library"; sweep control || unsure "the control: $(said 2)"
lose control && unsure "the control is called whole too"
t fleet delete "$PLAN" control --cancel

worker w --allow-checkers --cache "$W/w.cache"
rm "$W/library"; sweep mended; [ $rc = 1 ] || unsure "the checker didn't fail: $(said 2)"
touch "$W/library"; sweep mended || unsure "the mended checker didn't pass: $(said 2)"
lose mended || gone "the fleet is not called whole"
bug "results calls the seed lost, and fleet status exits with 0: $(grep nondeterministic "$W/out"); $(said)"
