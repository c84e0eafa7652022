#!/bin/bash
# A store on NFS whose journal has a damaged record can't be repaired. `verify` says to run `sweep --verify`, and that ends with 4:
# "can't lock …/ledger.journal: Bad file descriptor". On NFS an exclusive flock needs a descriptor that is open for writing
# (flock(2), "NFS details"), and the repair locks one that is only for reading.
# Cause: crates/store/src/store/file_journal.rs, mend, locks the file of `unchecked()`. Three other locks on such descriptors fail
#   in silence there: drafts.rs (locked), cache_folder.rs (lock) and perhaps snapshot/maker.rs.
# Fix: open the journal for writing before locking it.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/netfs.sh"
netfs "$W/server" "$W/nfs"
printf '%s\n' 'general: { stop_time: 5s }' 'hosts:' '  a: { processes: [{ path: echo, args: hi }] }' > s.yaml
repair() {
    t sweep s.yaml --seeds 1..4 --store "$1" || unsure "$(said 2)"
    printf 'damaged!' | dd of="$1/ledger.journal" bs=1 seek=$(( $(stat -c %s "$1/ledger.journal") * 2 / 3 )) conv=notrunc status=none
    t verify "$1"
    [ $rc = 1 ] || unsure "the damage didn't show: $(said 2)"
    t sweep s.yaml --seeds 1..4 --store "$1" --verify && t verify "$1"
}
repair "$W/local.store" || unsure "the control, on a local disk, failed: $(said 2)"
repair "$W/nfs/a.store" && gone "the store is repaired"
bug "the repair exits with $rc: $(said 1)"
