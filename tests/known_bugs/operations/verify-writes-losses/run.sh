#!/bin/bash
# sweeps.md: "`verify` only reads". It appends to the store's journal. So a `verify` of a store whose restore or copy has
# not yet brought blobs/ changes the restored journal, and when all the files are there, `results` still says of each seed
# that it "is lost, and must be run again: … is missing from the store", and exits with 1. `fetch` gives those runs. A sweep
# runs them all again. Only a second `verify`, which nothing suggests, takes it back.
# Cause: store/src/audit.rs `Sweep::audit` commits its findings. store/src/watch.rs `watch_with_losses` compares only sound
# copies with the listing, and never a lost one that is there with its size.
# Fix: commit nothing in `verify` of a folder or a bucket, or say that it does; and look again at a lost copy that is listed.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/fleet.sh"
t sweep scenario/s.yaml --seeds 1..5 --store first.store || unsure "$(said)"
# restore NAME COMMAND: runs the command halfway through the restore.
restore() { cp -a first.store "$1"; rm -r "$1/blobs"; t "$2" "$1"; cp -a first.store/blobs "$1/"; t results "$1"; }
restore control.store results || unsure "control: $(said)"
restore back.store verify && gone "all seeds are finished"
cmp -s first.store/ledger.journal back.store/ledger.journal || changed="verify has changed the journal; "
bug "${changed}with every file back, results exits with $rc: $(said)"
