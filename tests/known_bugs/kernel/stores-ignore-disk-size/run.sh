#!/bin/bash
# What goes wrong: stores into a shared mapping get blocks without limit. A host with `disk_size: 1 MiB` stores 64 MiB
#   in a sparse file, msync and fsync succeed, and the run passes with no word. On a full ext4 the store gives SIGBUS,
#   which is how programs that map sparse files die, and what a test with a small disk is meant to find.
# Promise: files.md#room and promises.md#4. files.md: "A host may write its `disk_size`". limits.md exempts stores only from the device's errors.
# Cause: kernel/src/memory/watch.rs, Watch::make_dirty, calls Dentry::will_be_touched, and so Stored::allocate, with no
#   room::require_bytes (and no look at a `disk_full` fault).
# Fix: refuse a first store into a hole when there is no room, with SIGBUS (EFAULT in a call), or stop the run with DiskFull.
. "$(dirname "$0")/../lib/common.sh"

cat > fill.py <<'G'
import mmap, os, sys
file = os.open('/tmp/table', os.O_CREAT | os.O_RDWR)
os.ftruncate(file, 64 << 20)
pages = mmap.mmap(file, 64 << 20)
for _ in range(64):
    pages.write(b'\1' * (1 << 20)) if sys.argv[1] == 'store' else os.write(file, b'\1' * (1 << 20))
pages.flush()
os.fsync(file)
print('the file takes', os.fstat(file).st_blocks // 2048, 'MiB')
G
scenario() {
    cat <<G
general: { stop_time: 10s }
hosts: { db: { disk_size: 1 MiB, processes: [{ path: python3, args: -B /scenario/fill.py $1 }] } }
G
}
simulate control < <(scenario write)
[ $status = 1 ] && grep -q 'No space left' <<< "$said" || unsure "the control, which calls write, got no ENOSPC"
simulate mapped < <(scenario store)
[ $status = 0 ] && bug "$(grep -o 'the file takes.*' <<< "$said") of a disk of 1 MiB, is synced, and the run passes"
[ $status = 1 ] || [ $status = 3 ] && gone "stores beyond disk_size end the program or the run (exit $status)"
unsure "exit $status"
