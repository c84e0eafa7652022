#!/bin/bash
# An operator tries a backup: the keeper's backup is restored on a test network, with the fleet's plans and empty shelves, while the
# real fleet goes on. On that copy the operator deletes a store. The next command against the real fleet, even `fleet status` or
# `results` with a reader's plan, deletes the real store for good, with its traces, and says that the ledger "had gone back".
# Nothing in docs/servers.md warns of it.
# Cause: receipts are kept by the fleet's authority alone (crates/fleet/src/client/mod.rs), which a restored copy shares, and
# `restore_warily` (crates/fleet/src/keeper/deletion.rs) takes any signed deletion of a store that has had no order since, even in a
# ledger whose keepers have never gone back.
# Fix: take a receipt's deletion only into a ledger that has been founded on copies since the deletion's time, or ask first.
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

found 1 2 --readers dashboard
start w1
for store in release spared; do sweep $store 1..3 || unsure "$(said)"; done
back_up k1

# drill STORE RECEIPTS: restores the backup in a network of its own, and deletes the store there.
drill() {
    rm -rf drill; mkdir drill; cp -a k1.backup drill/k1
    XDG_STATE_HOME=$2 unshare -npf --kill-child bash -c '
        ip link set lo up
        XDG_STATE_HOME=$PWD/drill/state "$0" fleet keeper plans/keeper-k1.json drill/k1 2>drill/log &
        timeout 90 "$0" fleet delete plans/fleet.json "$1"' "$T" "$1" >"$W/out" 2>&1 || unsure "the drill failed: $(said)"
}
# Control: the drill is made from another account.
drill spared "$W/other-account"
[ "$(finished spared)" = 3 ] || unsure "control: the copy is not apart from the real fleet"

drill release "$XDG_STATE_HOME"
[ "$(XDG_STATE_HOME=$W/colleague finished release)" = 3 ] || unsure "the copy is not apart from the real fleet"
t fleet status plans/reader-dashboard.json
warning=$(grep -m1 'gone back' "$W/out")
[ "$(XDG_STATE_HOME=$W/colleague finished release)" = 3 ] && gone "the real store is kept"
XDG_STATE_HOME=$W/colleague t results release --fleet "$PLAN"
grep -q deleted "$W/out" || unsure "$(said)"
bug "a reader's \`fleet status\` has deleted a store of a fleet that never went back: $(said) ($warning)"
