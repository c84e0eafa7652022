#!/bin/bash
# A store is used again after the keepers' backup, and its new results are confirmed. The keepers are restored, which suspends the retention.
# The owner follows servers.md ("After such a restore … set the retention again") and gives the same age. That deletes the store at once, by
# the backup's note of idleness, though it was used much less than that age ago. Its user's receipts come with her next command, too late:
# her use is earlier than the deletion, which absorbs it. With 30 days and a nightly backup, this takes any store whose thirtieth idle day
# would have ended between the backup and the setting. The owner can't know of the use, and the manual doesn't say to wait.
# Cause: `Note::Restored` only suspends. `idle_since_ms` (crates/fleet/src/audit/retention.rs) still trusts a `Note::Idle` from before the
# restore, and `is_fresh` skips the hour of grace too.
# Fix: count no store as idle from before the latest restore or doubt.
. "$(dirname "$(realpath "$0")")/../../lib/alone.sh"
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
command -v etcd >/dev/null || unsure "needs etcd"

# A small fleet of separate processes: k1 is a keeper, sN a shelf and w1 a worker.
cd "$W" || exit 2
declare -A running
PLAN=$W/plans/fleet.json
cleanup() { halt "${!running[@]}"; cd /; rm -rf "$W"; }
spawn() { local name=$1; shift; XDG_STATE_HOME=$W/state-$name setsid $UNDER "$T" "$@" >>"$W/$name.log" 2>&1 </dev/null & running[$name]=$!; }
start() {
    local name
    for name; do case $name in
        k*) spawn "$name" fleet keeper "plans/keeper-$name.json" "$name" ;;
        s*) spawn "$name" fleet shelf "plans/shelf-$name.json" "$name" --keep-free-mib 1 ;;
        w*) spawn "$name" worker --fleet plans/worker.json --cache "$name" --jobs 1 --allow-checkers ;;
    esac; done
}
halt() { local name; for name; do kill -KILL -- "-${running[$name]}"; wait "${running[$name]}"; unset "running[$name]"; done 2>/dev/null; sleep 0.3; }
within() { local end=$((SECONDS + $1)); shift; until "$@"; do ((SECONDS < end)) || return 1; sleep 0.5; done; }
await_whole() { within 90 t fleet status "$PLAN" || unsure "the fleet isn't whole: $(said 3)"; }
listing() { timeout 100 "$T" fleet stores "$PLAN" --json 2>/dev/null | grep "\"name\":\"$1\""; }
is_gone() { t results "$1" --fleet "$PLAN"; grep -q 'has been deleted' "$W/out"; }
cat >scenario/s.yaml <<'END'
general: { stop_time: 2s }
hosts:
  one:
    processes:
      - { path: /bin/echo, args: [hello], expected_final_state: { exited: 0 } }
END
t fleet plan plans --keepers k1=127.0.1.1 --shelves 127.0.1.1,127.0.1.2 || unsure "fleet plan: $(said)"

AGE=40
start k1 s1 s2 w1; await_whole
as_user() { XDG_STATE_HOME=$W/state-$1 t "${@:2}"; }
fill() { as_user "$1" sweep scenario/s.yaml --seeds "$2" --fleet "$PLAN" --store "$1" || unsure "sweep: $(said)"; }
retain() { t fleet retention "$PLAN" --delete-after "$1" || unsure "$(said)"; }
# Each setting makes the keeper look at the stores. A deadline stands still once it has noted the time.
is_noted() { retain ${AGE}s; local before=$(listing "$1"); sleep 1; [ "$before" = "$(listing "$1")" ]; }
fill control 1..2; fill nightly 1..2
within 20 is_noted nightly || unsure "no deadline"
noted=$SECONDS
halt w1 k1; cp -a k1 backup; start k1 w1; await_whole
sleep $((noted + AGE / 2 > SECONDS ? noted + AGE / 2 - SECONDS : 0))
used=$SECONDS
fill control 1..4; fill nightly 1..4
halt w1 k1; rm -rf k1; cp -a backup k1; start k1; await_whole
# The control's user happens to give a command before the owner does.
as_user control results control --fleet "$PLAN"
sleep $((noted + AGE > SECONDS ? noted + AGE - SECONDS : 0))
retain ${AGE}s
within 8 is_gone nightly; idle=$((SECONDS - used))
((idle < AGE)) || unsure "the machine is too slow"
as_user control results control --fleet "$PLAN" --json
[ "$(grep -c '"outcome"' "$W/out")" -ge 4 ] || unsure "control: $(said)"
as_user nightly results nightly --fleet "$PLAN"
grep -q 'has been deleted' "$W/out" || gone "the store is kept: $(said)"
bug "a retention of $AGE s took a store within $idle s of its last sweep, and its user is told: $(said)"
