# Open: `store status` counts the copies on a torn backup

**How it shows.** `osd/block` is copied from front to back while its OSD runs. Ceph reuses free blocks that lie before its log, so the copy can have an object's record without its bytes.
A node that is restored from it passes the gate, and `store status` says that all copies are there. When the other two disks were then replaced at once, confirmed objects could no longer be read.
No wrong bytes are served, since Ceph's checksums fail. A snapshot, or a copy of a node that is stopped, is not torn.

**Cause.** OSDs compare their logs, and not their objects. Only a deep scrub reads those, about once a week.

**What is left to try.** No fix has been built yet. A node could tell that its folder is a copy, by a file's inode and change time, and then read its whole disk before it counts.
`ceph-bluestore-tool fsck --deep 1` finds the damage, but keeps the node away for as long as that takes, and mends nothing. Nor may the disk simply be emptied, since it may hold the only copy of
other objects. A deep scrub of each of its groups, with repair, would do both while it serves, and `store status` would have to wait for that.

`tests/known_bugs/lost/torn-backup-counts/run.sh` shows it.
