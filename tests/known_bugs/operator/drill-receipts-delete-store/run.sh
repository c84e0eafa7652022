#!/bin/bash
# What goes wrong: a store is deleted in a drill on copies of the servers, with the operator's usual receipts. The real keepers
#   are later restored from backups, and those receipts then delete the real store.
# Promise: no deletion costs a kept store anything.
# Cause: crates/ledger/src/deletion.rs, objection_to_receipt: both ledgers have had a restore that the other doesn't know.
# Fix: none; see journal/bugs/drill-deletes-original.md.
. "$(dirname "$(realpath "$0")")/../lib/fleet.sh"

mkdir scenario; echo '{ general: { stop_time: 1s }, hosts: { h: { processes: [{ path: /bin/date }] } } }' > scenario/s.yaml
plan 127.0.1.1 127.0.1.1,127.0.1.2; up a s1 s2; whole
t sweep scenario/s.yaml --seeds 1 $F --store kept || unsure "the sweep: $(said)"
stop a s1 s2; mkdir real; mv a s1 s2 real; cp -a real/* .; up a s1 s2; whole
XDG_STATE_HOME=$W/operator t fleet delete plans/fleet.json kept || unsure "the drill: $(said)"
stop a s1 s2; rm -r a s1 s2; cp -a real/* .; up a s1 s2; whole
t results kept $F || unsure "the control: $(said)"
XDG_STATE_HOME=$W/operator t results kept $F && gone "the store is kept"
bug "the drill's receipts have deleted it: $(said)"
