# A store's node missed that its disk had gone back to a snapshot

**How it showed.** A node's own process was stalled while its daemons went on and confirmed writes. Its device then went back to a snapshot, which inotify doesn't report.
`store status` counted the copies that were gone. The same could happen within a second of the stamp, to an OSD that was starting again, and through a mapping that stayed open.

**Cause.** [The stamp](running-osd-keeps-backup.md) was a file of its own, which the node's process renewed by the clock. Nothing tied it to what the OSD wrote.

**Fix** (`store/stamp.rs`). The stamp is a counter in the OSD's own file, behind the last whole block, where Ceph doesn't look. seccomp holds each write and flush of the OSD until its child, the
stamper, has written the next value and then found the last. They lie in two sectors, so neither covers the loss of the other. If the last is missing, the stamper kills the OSD, and the node goes to the gate.
If the stamper is paused the OSD can't write, so [it is resumed](paused-stamper-stalls-store.md). If it dies, [so does the OSD](held-write-fails.md). A node also reads the stamp before it restarts an OSD, and after it has asked its OSD for `store status`.
No clock is involved, so a pause is still only a pause, and the gate's rules are untouched.

**Tests.** `a_disk_that_goes_back_beneath_a_stalled_node_passes_the_gate_before_its_copies_count` in `tests/tests/gate.rs`, and those in `store/disk.rs`. None takes a real device back.

**Cost.** One more process on each node, and 1 KiB more in `osd/block`. Each write and flush waits for one sector to be written and read. On a machine with nine times more work than cores, a write of
20 KB took 84 to 91 ms instead of 49 to 78, sixteen at a time took a quarter longer, and one of 8 MB no longer. Spinning disks were not measured, and will pay more.

**What it rests on.** A device that drops one write, or loses blocks and spares the stamp, is damaged, which is [left to Ceph's checksums](damage-counts-as-copy.md). A snapshot that is both taken and restored while one write is on its
way is such a case. Before Linux 5.5, or where seccomp is refused, the node says that it [stamps only once a second](unheld-writes-go-back.md). And [memory must not go back](memory-goes-back.md).

**Found by:** not recorded.
