#!/bin/bash
# What `prepare` leaves is held in memory three times over, with its holes filled, outside any budget. One empty disk image
# of 1 GiB, which costs a host nothing, takes 3 GiB, and 1 GiB of a cache of 256 MiB. On a machine of 2 GiB Linux kills
# Tidelock itself, with no word and no exit 4. A stranger's bundle of a few MB does the same to `replay`.
# Cause: crates/runner/src/prepare.rs, collect, reads each file whole with fs::read; PreparedCache::write in
# crates/inputs/src/prepared.rs then copies all by postcard, and CacheFolder::write_checked once more, though the entry is over the cache's size.
# Fix: keep the files as extents, or in a folder; don't cache what can't stay; refuse what the budget can't hold.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/small.sh"
cat > own.yaml <<'END'
general: { stop_time: 5s }
hosts: { a: { processes: [{ path: truncate, args: -s 1G disk.img }] } }
END
cat > prepared.yaml <<'END'
general: { stop_time: 5s }
prepare: [{ run: truncate -s 1G disk.img }]
hosts: { a: { processes: [{ path: stat, args: /prepared/disk.img }] } }
END
machine small 2048
run() { (enter small; t run "$1.yaml" -o "$1.run") 2>/dev/null; rc=$?; }
run own; [ $rc = 0 ] || unsure "the control: $(said)"
run prepared
[ $rc = 0 ] && gone "the run passes"
[ $rc = 2 ] || [ $rc = 4 ] && gone "it is refused: $(said)"
[ $rc = 137 ] || [ $rc = 134 ] || unsure "exit $rc: $(said)"
bug "with 2 GiB of memory, a prepared file of holes ends Tidelock with status $rc, and it says '$(said)'"
