# An OSD that was started again took a backup past the gate

**How it showed.** A backup of a disk was moved into a running node's folder, as `rsync` does it. The OSD went on with the file that it had open. Later it
[lost its monitor](half-met-monitor.md) and was started again, beside a node that had missed writes, while the third was paused. The two answered `NoSuchKey` for confirmed
objects, and left them out of listings. So they did when the backup was written into the open file, while the stranded OSD was idle.

**Cause.** To the gate a restart is a pause only if the disk is the same, and nothing checked that. Before daemons were restarted, an OSD opened a disk only behind the gate.

**Fix** (`store/disk.rs`). The OSD gets its file by a hard link that is deleted at once, through the folder `osd.open`. inotify reports writes by every other name, so it tells the OSD's
from all others. The node also checks that `osd/block` still is that file, and keeps renewing a stamp, which a return to a snapshot would take back. After any such change the whole node
goes back to the gate, [whether or not the OSD starts again](running-osd-keeps-backup.md).

**An attempt that failed.** The file's inode, and the time of a file beside it, don't show a backup that is written in place. Nor would the OSD's newest map, since writes make no new one.

**Tests.** `an_osd_that_starts_again_does_not_take_a_backup_past_the_gate` and `an_osd_that_starts_again_does_not_take_a_backup_in_its_own_file_past_the_gate` in
`tests/tests/gate.rs`, and those in `store/disk.rs`. None reverts a real snapshot.

**What it rests on.** [The stamp](snapshot-beneath-stalled-node.md), and [memory that doesn't go back](memory-goes-back.md).

**Cost.** A stranded OSD waits at the gate, instead of starting again at once, if the system has no hard link or inotify instance to give.

**Found by:** not recorded.
