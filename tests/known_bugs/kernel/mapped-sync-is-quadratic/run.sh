#!/bin/bash
# What goes wrong: on a host that may ever lose its power, each sync of a file that has had a writable shared mapping reads and
#   compares the whole file, twice over, however few pages are dirty. So real time grows as the square of a store's size.
#   LMDB with MDB_WRITEMAP takes 2 s for 1,000 commits and 31 s for 4,000, against 0.3 s if the scenario has no `crash`.
#   Here 8,000 commits (32 MB) take under a second; with a crash long after their end they are not done after 90 s.
# Promise: README.md#figures-and-limits and memory.md#where-a-program-finds-things (to add a crash changes nothing before it). files.md gives only "a second copy of each file" as its cost.
# Cause: kernel/src/filesystem/disk/blocks.rs, Blocks::find_mapped_writes, finds stores by comparison, although memory/watch.rs
#   now sees the first store into each clean page. writeback.rs, write, also repeats that each `dirty_expire` for an idle mapping.
# Fix: have Watch::make_dirty note its pages in the file, and compare only those.
. "$(dirname "$0")/../lib/common.sh"

cat > store.py <<'G'
import mmap, os
file = os.open('/tmp/table', os.O_CREAT | os.O_RDWR)
os.ftruncate(file, 8000 * 4096)
pages = mmap.mmap(file, 0)
for commit in range(8000):
    pages[commit * 4096] = 1
    pages.flush()
G
scenario() {
    cat <<G
general: { stop_time: 100s }
hosts: { db: { processes: [{ path: python3, args: -B /scenario/store.py }] } }
faults: [$1]
G
}
patience=30 SECONDS=0
simulate control < <(scenario '')
calm=$SECONDS SECONDS=0
[ $status = 0 ] && [ $calm -le 5 ] || unsure "the control, with no crash, gave $status after $calm s"
simulate crash < <(scenario '{ do: crash, at: 90s, for: 1s }')
[ $status = 0 ] && [ $SECONDS -le 20 ] && gone "$SECONDS s with a later crash, and $calm s without"
[ $SECONDS -gt 20 ] && bug "8,000 commits take $calm s, but at least $SECONDS s if the scenario has a later crash"
unsure "exit $status after $SECONDS s"
