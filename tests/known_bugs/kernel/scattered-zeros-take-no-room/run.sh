#!/bin/bash
# What goes wrong: right after a long loop over scattered pages, a program stores zeros into the holes between them, 160 MiB in all
#   on a disk of 120 MiB, and passes. ext4 gives it SIGBUS.
# Promise: files.md#room.
# Cause: such a loop has whole folios opened (kernel/src/memory/watch.rs), and its stores there are found by their bytes.
. "$(dirname "$0")/../lib/common.sh"

cat > table.py <<'G'
import mmap, os, sys
file = os.open("/tmp/table", os.O_CREAT | os.O_RDWR)
os.ftruncate(file, 160 << 20)
pages = mmap.mmap(file, 0)
for _ in range(int(sys.argv[1])):
    pages[::8192] = b"x" * 20480
pages[4096::8192] = bytes(20480)
G
scenario() { echo "{ general: { stop_time: 9s }, hosts: { a: { disk_size: 120 MiB, processes: [{ path: python3, args: -IB /scenario/table.py $1 }] } } }"; }
simulate control < <(scenario 1)
[ $status = 1 ] && grep -q SIGBUS <<< "$said" || unsure "the control, with one round, got no SIGBUS"
simulate loop < <(scenario 20)
[ $status = 0 ] && bug "160 MiB were stored on a disk of 120 MiB"
grep -qE 'SIGBUS|DiskFull' <<< "$said" && gone "the zeros take room"
unsure "exit $status"
