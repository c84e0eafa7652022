#!/bin/bash
# A shelf is down for a moment during `fleet audit` (a restart here; a pause does the same). The audit takes that
# shelf's copies for done, and once the shelf is back it prints "the fleet is whole" and exits with 0, though it has not read them.
# Rotten copies stay, so the operator who now replaces the other disk, as docs/servers.md advises, loses those traces.
# Cause: `on_read_everything` (crates/fleet/src/audit/calls.rs) counts only blobs with a `promising_step`, and a copy on a silent
# shelf has none. `Audit::execute` (crates/cli/src/commands/fleet/mending.rs) then takes a status, for which a copy's size is enough.
# A store that was closed meanwhile gets `known_at = closed_at` in `Inventory::open` (audit/sweeps.rs), so the demand no longer holds
# for it. With big shelves an audit takes hours, and any restart in that time will do. For keepers it guards against just this
# ("hasn't read its inputs"), and for shelves it doesn't.
# Fix: have the audit fail or go on while a copy that it was asked for is unread.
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

found 1 2
start w1
# The audit holds only 32 stores in memory. It has put the others away by the time that the shelf is back, and never reads them.
for lane in 1 2 3 4; do
    (for store in $(seq 25); do "$T" sweep scenario/s.yaml --seeds 1..1 --rerun-percent 0 --fleet "$PLAN" --store s$lane-$store >/dev/null 2>&1 || exit; done) &
    lanes+=($!)
done
for lane in "${lanes[@]}"; do wait $lane || unsure "a sweep has failed"; done
halt w1
# Rots one copy on s2, while the servers are down.
rot() {
    halt k1 s2
    rotten=$(ls s2/blobs/*/* | shuf -n 1)
    printf ROTTEN | dd of="$rotten" bs=1 seek=$(($(stat -c %s "$rotten") - 20)) conv=notrunc status=none
    start s2 k1; within 90 eval 't fleet status "$PLAN" || grep -q "have too few copies" out'
}
is_noticed() { grep -q "a copy is lost.*${rotten##*/}" k1.log; }
rot
t fleet audit "$PLAN" && is_noticed || unsure "control: an audit with no fault misses the rot too: $(said 5)"

# The shelf must be back before the audit ends, or the status at its end shows it as silent.
for delay in 0.3 0.1 0.5 0.2 0.3 0 0.4 0.1 0.3 0.2; do
    rot
    is_noticed && continue
    halt s2; sleep 1
    timeout 100 "$T" fleet audit "$PLAN" >audit.out 2>&1 & audit=$!
    sleep $delay; start s2
    if wait $audit; then
        is_noticed || bug "the audit exits with 0 and has missed a rotten copy: $(grep 'not been read\|whole' audit.out | tr '\n' ' ')"
        grep -q 'not been read' audit.out && unread=1
    fi
    t fleet audit "$PLAN"
done
[ -n "$unread" ] && bug "an audit has exited with 0 though copies were unread"
gone "no audit has passed over the rotten copy"
