# An OSD that was started again took a backup past the gate

**How it showed.** A backup of a disk was moved into a running node's folder, as `rsync` does it. The OSD went on with the file that it had open. Later it
[lost its monitor](half-met-monitor.md) and was started again, beside a node that had missed writes, while the third was paused. The two answered `NoSuchKey` for confirmed
objects, and left them out of listings. So they did when the backup was written into the open file, while the stranded OSD was idle.

**Cause.** To the gate a restart is a pause only if the disk is the same, and nothing checked that. Before daemons were restarted, an OSD opened a disk only behind the gate.

**Fix** (`store/disk.rs`). The OSD gets its file by a hard link that is deleted at once, through the folder `osd.open`. inotify reports writes by every other name, so it tells the OSD's
from all others. The node also checks that `osd/block` still is that file, and keeps touching a stamp, which a return to a snapshot would take back. After any such change, at a restart
or at any time after one, the whole node goes back to the gate.

**An attempt that failed.** The file's inode, and the time of a file beside it, don't show a backup that is written in place. Nor would the OSD's newest map, since writes make no new one.

**Tests.** `an_osd_that_starts_again_does_not_take_a_backup_past_the_gate` and `an_osd_that_starts_again_does_not_take_a_backup_in_its_own_file_past_the_gate` in
`tests/tests/gate.rs`, and those in `store/disk.rs`. None reverts a real snapshot.

**What it rests on.** Changes go through this machine's file system, and not to the device beneath it while it is mounted. And the node's own process, which looks five times a second,
doesn't stall alone from before a change until a restarted OSD has booted, or from a snapshot until the return to it.

**Cost.** A stranded OSD waits at the gate, instead of starting again at once, if somebody has opened `osd/block` for writing, as `touch` does, or if the system has no hard link or inotify
instance to give. Backups, `chmod` and logs don't count.
