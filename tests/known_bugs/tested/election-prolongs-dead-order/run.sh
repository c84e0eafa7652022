#!/bin/bash
# A sweep with --end-with-submitter loses its submitter, and a keeper is elected anew within the next 30 s. The count then starts
# again, so workers go on taking its jobs for up to 30 s more, and again at each further election.
# Cause: `Attendance` (crates/dispatch/src/attendance.rs) lives only in the elected keeper's memory, and `place` gives an inherited
# order the same three leases as a new one, though a living submitter asks every second.
# Fix: give an inherited order one lease, or have standby keepers learn the silence.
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

found 3 2
start w1
for store in control probe; do spawn $store sweep scenario/s.yaml --seeds 1..900000 --fleet "$PLAN" --store $store --end-with-submitter --keep-failing-only; done
stands() { t fleet status "$PLAN"; grep -q "^order  $1" "$W/out"; }
within 60 eval 'stands control && stands probe' || unsure "no orders: $(said 5)"
halt control; sleep 6
halt probe; died=$SECONDS
within 28 eval '! stands control' || unsure "control: the order stands without an election too"
elected=$(awk '/elected;/ { print $2 }' "$W/out")
halt "$elected"; start "$elected"
while ((SECONDS < died + 42)); do sleep 0.3; done
await_whole
stands probe || gone "the order has ended"
bug "$((SECONDS - died)) s after its submitter's death: $(grep '^order  probe' "$W/out")"
