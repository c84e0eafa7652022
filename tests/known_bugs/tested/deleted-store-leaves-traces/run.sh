#!/bin/bash
# A worker is killed between storing a trace and committing it, and another finishes the sweep. When that store is later deleted, the first
# worker's trace stays on its shelf, for up to a day, while the fleet is called whole. Each spot machine that is taken away can leave one.
# Cause: `Audit::clear_sweep` (crates/fleet/src/audit/clearing.rs) deletes the copies that the ledger names, and asks for a listing of
# strays only if an order still stood. Otherwise the next listing is the daily one (`PERIOD` in strays.rs).
# Fix: want a listing after every deletion.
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
copies() { ls s[12]/blobs/*/* 2>/dev/null | wc -l; }
is_empty() { [ "$(copies)" = 0 ]; }
start w1
sweep control 1..3 --rerun-percent 0 && t fleet delete "$PLAN" control || unsure "$(said)"
within 10 is_empty || unsure "control: traces stay without a fault too"
halt w1

sweep job 1..2 --rerun-percent 0 --lease 2s --detach || unsure "$(said)"
before=$(copies)
# With s2 away, the worker has stored one copy, and waits.
halt s2; start w2
within 30 eval '(($(copies) > before))' || unsure "the worker stores nothing"
halt w2; start s2; await_whole; sleep 3
start w3
sweep job 1..2 --rerun-percent 0 && t fleet delete "$PLAN" job || unsure "$(said)"
within 45 is_empty && gone "the shelves are empty"
await_whole
bug "45 s after the only store's deletion, the fleet is whole, and its shelves have $(copies) of its traces"
