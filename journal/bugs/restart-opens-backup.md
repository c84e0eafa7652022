# An OSD that was started again took a backup past the gate

**How it showed.** A backup of a disk was moved into a running node's folder, as `rsync` does it. The OSD went on with the file that it had open. Later it
[lost its monitor](half-met-monitor.md) and was started again, beside a node that had missed writes, while the third was paused. The two answered `NoSuchKey` for confirmed
objects, and left them out of listings.

**Cause.** To the gate a restart is a pause only if the disk is the same, and nothing checked that. Before daemons were restarted, an OSD opened a disk only behind the gate.

**Fix** (`store/daemon.rs`). The node notes which file the OSD passed the gate with, and when a file beside it last changed that the OSD never writes. If either differs at a restart,
or at any time after one, the whole node goes back to the gate.

**Test.** `an_osd_that_starts_again_does_not_take_a_backup_past_the_gate` in `tests/tests/gate.rs`.

**What it doesn't see.** Bytes that are written into the OSD's open file, and into no other, damage the disk as any stray write does. We wrote a backup over it, once with a restart and once
without. Each time the OSD failed, the node went to the gate, and nothing was denied.

**Cost.** After `chown` or the like on a running node's folder, a stranded OSD waits at the gate, instead of starting again at once.
