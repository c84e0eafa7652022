#!/bin/bash
# What goes wrong: once a loop has come back to more scattered pages than a process can watch, a store gives blocks to a whole
#   folio. Those take no room, and later stores into them are unseen, so the file outgrows `disk_size` with no SIGBUS.
# Promise: files.md#room.
# Cause: kernel/src/memory/watch.rs, Watch::make_dirty, calls Dentry::fill_holes, whose blocks are `spare`.
# Fix: find the stores by their bytes when the pages become clean, as on tmpfs, and stop by name if they don't fit. To charge
#   the whole folio would give ENOSPC to programs that have room.
. "$(dirname "$0")/../lib/common.sh"

cat > fill.py <<'G'
import mmap, os, sys
file = os.open('/tmp/table', os.O_CREAT | os.O_RDWR)
os.ftruncate(file, 160 << 20)
pages = mmap.mmap(file, 0)
for step in [8192] * int(sys.argv[1]) + [4096]:
    for offset in range(0, len(pages), step):
        pages[offset] = 1
pages.flush()
G
scenario() {
    cat <<G
general: { stop_time: 10s }
hosts: { db: { disk_size: 120 MiB, processes: [{ path: python3, args: -B /scenario/fill.py $1 }] } }
G
}
simulate control < <(scenario 0)
[ $status = 1 ] && grep -q SIGBUS <<< "$said" || unsure "the control, with no scattered loop, got no SIGBUS"
simulate scattered < <(scenario 20)
[ $status = 0 ] && bug "160 MiB were stored and synced on a disk of 120 MiB"
[ $status = 1 ] || [ $status = 3 ] && gone "the stores end the program or the run (exit $status)"
unsure "exit $status"
