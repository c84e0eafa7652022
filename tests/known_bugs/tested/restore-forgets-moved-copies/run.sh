#!/bin/bash
# Both shelves are replaced with `fleet retire`, and the keepers are later restored from a backup of before that. Every trace is whole,
# twice, on shelves that serve, in files that are named by the hashes which the ledger knows. Yet all runs are called lost, `fetch` fails,
# and neither `fleet audit` nor `sweep --verify` takes the copies back. The fleet's whole history must be run again, and a store that no
# worker may run, such as one of an earlier version, stays lost. The retirements are forgotten too, which docs/servers.md doesn't mention.
# Cause: no client has receipts for the audit's own copies unless it has read that store since. `Audit::clean`
# (crates/fleet/src/audit/strays.rs) finds them as strays, and can only delete a stray or leave it.
# Fix: commit a stray as a copy if its blob is known and short of copies, once its bytes have been read.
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
for store in kept control; do sweep $store 1..5 || unsure "$(said)"; done
halt w1
back_up k1
t fleet plan plans --shelves s3=127.0.2.3,s4=127.0.2.4 || unsure "$(said)"
start s3 s4
within 30 eval 't fleet status "$PLAN" && grep -q "s3.*serving" out && grep -q "s4.*serving" out' || unsure "$(said 5)"
for shelf in s1 s2; do t fleet retire "$PLAN" $shelf || unsure "$(said)"; done
# The old shelves stay up, which only spares the wait for their death.
# Control: this store is read after the move, so there are receipts for its new copies.
[ "$(finished control)" = 5 ] || unsure "no results"
copies=$(ls s[34]/blobs/*/*)
halt k1 s3 s4; restore k1; start k1 s3 s4
within 60 eval '[ "$(finished control)" = 5 ]' || unsure "control: receipts don't bring the copies back"
t fleet audit "$PLAN"
LIMIT=5 t sweep --store kept --fleet "$PLAN" --verify
t fleet audit "$PLAN"
[ "$(finished kept)" = 5 ] && gone "the copies count again"
ls $copies >/dev/null || unsure "the copies are gone"
t fetch kept --fleet "$PLAN" --seed 1 --out one.run && gone "the run can be fetched"
answer=$(said 2)
t results kept --fleet "$PLAN"
grep -q lost "$W/out" || unsure "$(said)"
bug "with all $(wc -w <<<"$copies") copies whole on serving shelves: $(said); fetch: $answer"
