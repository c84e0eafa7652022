# `store status` counted the copies on a torn backup

**How it showed.** `osd/block` was copied from front to back while its OSD ran. Ceph reuses free blocks that lie before its log, so the copy can have an object's record without its bytes.
A node that was restored from it passed the gate, and `store status` said that all copies were there. When the other two disks were then replaced at once, confirmed objects could no longer be read.

**Cause.** OSDs compare their logs, and not their objects. Only a deep scrub reads those, about once a week.

**Fix.** A node keeps a seal, `osd.seal`, with the boot, the mounting, and the inode, change time and stamp of its OSD's file. At a start where that doesn't match, the node publishes a doubt, and `store status` waits.
The primary of each of its groups then orders a deep scrub with repair, which counts only if the group is clean afterwards and none of its OSDs has come or gone since the order.
A disk in doubt has no seal, so no crash ends the duty. Meanwhile the node serves: a copy whose checksum fails is never served, pushed to another disk, or taken for the authority.

| option | why not |
|---|---|
| scrub after every start | an OSD starts one scrub a second, so even an empty store takes 17 s, and a full one hours |
| seal at a clean stop | nodes are always killed, since a polite stop can wait for ever |
| `ceph-bluestore-tool fsck --deep 1` | keeps the node away, and mends nothing |
| empty the disk | it may hold the only copy of other objects |

**Test.** `a_torn_backup_is_mended_before_the_status_counts_its_copies` in `tests/tests/gate.rs`, and those of `disk.rs` and `gate/`.

**Cost.** After a restore, a reboot or a larger `--size-gib`, `store status` waits 15 to 20 s longer (37 s instead of 24 s on a busy machine), and for all three copies of the node's data to be read. So it does at every start on a file system
that can't be watched, and if the node's own process was stalled when it died. First starts and other restarts take no longer. The seal is rewritten every 10 ms, and never synced.
Up to three scrubs now run at once on an OSD, and mend any number of objects. Nodes' answers have two new fields.

**What it can't see.** Damage that is no backup is like a disk that rots, and is left to the weekly scrub. That is what is written to a device while it is mounted, or into the OSD's file within 30 ms of a busy
node's death, if it [spares the newest stamp](seal-passes-copies.md).

**Found by:** not recorded.
