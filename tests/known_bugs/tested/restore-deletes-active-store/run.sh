#!/bin/bash
# A store is used again after the keepers' backup, and its new results are confirmed. All keepers are then restored. The retention,
# which nobody has changed, goes by the backup's date of last use, and at once deletes that store for good, though it has not been
# idle for that long. The user's receipts would have shown the use and restored the results, but the deletion absorbs them, and
# the traces are cleared from the shelves. To "check `fleet retention`" after the restore is no help: it is right, and it is too late.
# With a retention of 30 days and a nightly backup, this takes any store whose thirtieth idle day would have ended since that backup.
# Cause: `Audit::due_stores` (crates/fleet/src/audit/stores.rs) holds back only while a journal is skipped (`is_in_doubt`). The keepers
# know that they may have gone back (`Founding::may_have_gone_back`), and use that only to wait 3 s for the shelves.
# Fix: commit the time of such a founding, and count no store as idle from before it.
. "$(dirname "$(realpath "$0")")/../../lib/alone.sh"
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
command -v etcd >/dev/null || unsure "needs etcd"

# A small fleet of separate processes: kN is a keeper, sN a shelf and wN a worker.
cd "$W" || exit 2
declare -A running
PLAN=$W/plans/fleet.json
cleanup() { halt "${!running[@]}"; cd /; rm -rf "$W"; }
spawn() { local name=$1; shift; XDG_STATE_HOME=$W/state-$name setsid "$T" "$@" >>"$W/$name.log" 2>&1 </dev/null & running[$name]=$!; }
start() {
    local name
    for name; do case $name in
        k*) spawn "$name" fleet keeper "plans/keeper-$name.json" "$name" ;;
        s*) spawn "$name" fleet shelf "plans/shelf-$name.json" "$name" --keep-free-mib 1 ;;
        w*) spawn "$name" worker --fleet plans/worker.json --cache "$name" --jobs 2 ;;
    esac; done
}
halt() { local name; for name; do kill -KILL -- "-${running[$name]}"; wait "${running[$name]}"; unset "running[$name]"; done 2>/dev/null; sleep 0.3; }
within() { local end=$((SECONDS + $1)); shift; until "$@"; do ((SECONDS < end)) || return 1; sleep 0.3; done; }
await_whole() { within 90 t fleet status "$PLAN" || unsure "the fleet isn't whole: $(said 8)"; }
# found KEEPERS SHELVES [OPTIONS OF THE PLAN]
found() {
    local keepers=$(seq -f 'k%g' "$1") shelves=$(seq -f 's%g' "$2"); shift 2
    sites() { local it; for it in $1; do echo "$it=127.0.$2.${it#?}"; done | paste -sd,; }
    t fleet plan plans --keepers "$(sites "$keepers" 1)" --shelves "$(sites "$shelves" 2)" "$@" || unsure "no plans: $(said)"
    start $keepers $shelves; await_whole
}
sweep() { local store=$1 seeds=$2; shift 2; t sweep "${SCENARIO:-scenario/s.yaml}" --seeds "$seeds" --fleet "$PLAN" --store "$store" "$@"; }
finished() { timeout 100 "$T" results "$1" --fleet "$PLAN" --json 2>/dev/null | grep -c '"outcome"'; }
# A keeper's backup, as docs/servers.md describes it.
back_up() { local name; for name; do rm -rf "$name.backup"; mkdir "$name.backup"; cp -a "$name"/{journal,inputs,keeper-of-*} "$name.backup"; done; }
restore() { local name; for name; do rm -rf "$name"; cp -a "$name.backup" "$name"; done; }
printf 'general: { stop_time: 2s }\nhosts:\n  one:\n    processes: [{ path: /bin/echo, args: [hello] }]\n' >scenario/s.yaml

AGE=24
found 1 2
start w1
t fleet retention "$PLAN" --delete-after ${AGE}s || unsure "$(said)"
sweep nightly 1..2 || unsure "$(said)"
first_use=$SECONDS
back_up k1
halt w1
sleep $((AGE - 8))
start w2
used=$SECONDS
sweep nightly 1..6 && [ "$(finished nightly)" = 6 ] || unsure "$(said)"
halt w2
while ((SECONDS < first_use + AGE + 1)); do sleep 0.2; done

is_gone() { ! XDG_STATE_HOME=$W/operator t results nightly --fleet "$PLAN" && grep -q deleted "$W/out"; }
# Control: a restart with the keeper's own disk, which also has the retention applied at once.
halt k1; start k1
XDG_STATE_HOME=$W/operator await_whole
within 2 is_gone && unsure "control: the store goes without a restore"

halt k1; restore k1; start k1
within 5 is_gone
idle=$((SECONDS - used))
((idle < AGE)) || unsure "too slow: the store may be idle by now"
count=$(finished nightly)
[ "$count" = 6 ] && gone "the store is kept, and receipts have restored its results"
t results nightly --fleet "$PLAN"
grep -q deleted "$W/out" || unsure "$(said)"
bug "a retention of $AGE s has deleted a store that was used at most $idle s ago; of 6 confirmed results $count are left: $(said)"
