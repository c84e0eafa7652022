#!/bin/bash
# A client's receipts are never pruned: those of deleted stores, which no ledger will take again, stay in the home folder for good,
# at about 600 bytes for each run, and a file for each command, whatever the retention.
# Cause: crates/fleet/src/client/receipts.rs only ever adds files, also after it has got a receipt for the store's deletion.
# Fix: on learning of a deletion, rewrite the files that no process holds without that sweep's receipts, inputs and cursors.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/small.sh"
echo '{ general: { stop_time: 1s }, hosts: { a: { processes: [{ path: echo }] } } }' > s.yaml
start_fleet; XDG_STATE_HOME=$W/w.state worker w --cache "$W/w.cache"
held() { cat "$XDG_STATE_HOME"/tidelock/receipts/fleet-*/receipts/* | wc -c; }
# cycle NAME SEEDS: leaves in $grown what a store has added once it is gone.
cycle() {
    local before=$(held 2>/dev/null)
    t sweep s.yaml --seeds "1..$2" --store "$1" --fleet "$PLAN" && t fleet delete "$PLAN" "$1" || unsure "$1: $(said)"
    sleep 5; whole; t fleet stores "$PLAN"
    grown=$(($(held) - before))
}
cycle small 1; [ $grown -lt 30000 ] || unsure "the control, of one seed, has left $grown bytes"
cycle large 500
[ $grown -lt 30000 ] && gone "a deleted store of 500 seeds has left $grown bytes"
bug "a deleted store of 500 seeds has left $grown bytes of receipts"
