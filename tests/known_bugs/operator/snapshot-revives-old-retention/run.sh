#!/bin/bash
# What goes wrong: all keepers go back to recent snapshots of their whole disks, from before a --keep. No shelf answers, as in
#   a fleet with a bucket, and the owner doesn't call within the keeper's grace. The old retention deletes the store.
# Promise: the retention deletes no store that matches a confirmed --keep.
# Cause: crates/fleet/src/keeper/witness.rs: a snapshot looks like a crash, and only a receipt can show it.
# Fix: keep the receipts for the retention in the bucket too.
. "$(dirname "$(realpath "$0")")/../lib/fleet.sh"

mkdir scenario; echo '{ general: { stop_time: 1s }, hosts: { h: { processes: [{ path: /bin/date }] } } }' > scenario/s.yaml
plan 127.0.1.1 127.0.1.1,127.0.1.2; up a s1 s2; whole
# With no worker, its order keeps the store until it is cancelled.
t sweep scenario/s.yaml --seeds 1..2 $F --store kept --detach || unsure "the sweep: $(said)"
stop s1 s2
t fleet retention plans/fleet.json --delete-after 1s || unsure "$(said)"
stop a; mkdir old; cp a/journal a/voted-with old; start a
XDG_STATE_HOME=$W/owner t fleet retention plans/fleet.json --delete-after 1s --keep kept || unsure "$(said)"
stop a; cat old/journal > a/journal; cat old/voted-with > a/voted-with; start a
t fleet retention plans/fleet.json; grep -q 'suspended\|kept' out && gone "$(said)"
t sweep --store kept $F --cancel || unsure "can't cancel: $(said)"
is_deleted() { t fleet stores plans/fleet.json && ! grep -q '^kept ' out; }
within 300 is_deleted || gone "the store is kept"
bug "the old retention has deleted the store"
