#!/bin/bash
# All keepers are once restored to Monday's backups, and a store is deleted afterwards. Later the keepers restart together, and one of them
# has been given Tuesday's backup, from before that restore. Its journal has an order that the deletion never saw, so it makes the two
# keepers with current disks drop the confirmed deletion. The store is back, with its results, and its name is taken again.
# Cause: `judge_page` (crates/fleet/src/keeper/overruling.rs) takes any order that a deletion doesn't list for a use *since* that deletion,
# though this one is older, and in a copy that faces a majority of originals. Only a deletion during a skipping is exempt.
# Fix: let no copy overrule a majority of original journals, or compare the order's time with the deletion's.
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
for store in control secret; do sweep $store 1..1 || unsure "$(said)"; done
sleep 1; back_up k1 k2 k3; cp -a k3.backup monday
XDG_STATE_HOME=$W/ci sweep secret 1..1 || unsure "$(said)"
sleep 1; back_up k3; mv k3.backup tuesday; mv monday k3.backup
halt k1 k2 k3; restore k1 k2 k3; start k1 k2 k3; await_whole
for store in control secret; do t fleet delete "$PLAN" $store || unsure "$(said)"; done
sleep 2

halt k1 k2 k3; rm -rf k3; mv tuesday k3; start k1 k2 k3
within 60 eval 't fleet status "$PLAN"; [ "$(grep -c "^keeper.* serving" out)" = 3 ]' || unsure "$(said 8)"
# The shelves and the operator's receipts have time to repeat the deletion.
sleep 5
t fleet stores "$PLAN" || unsure "$(said)"
grep -q ^control out && unsure "control: a store with no order on Tuesday is back too"
grep -q ^secret out || gone "the store stays deleted"
bug "one keeper's old disk has brought a deleted store back: $(grep ^secret out | tr -s ' ')"
