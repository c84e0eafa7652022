# An OSD went on with a backup in its file, and vouched for copies that it had lost

**How it showed.** A node was paused, a backup was copied over `osd/block`, and it was resumed. `store status` said that all copies were there. The other two disks were replaced on
its word, and confirmed objects were gone. A backup that was written through a mapping also passed the gate with an OSD that [started again](restart-opens-backup.md).

**Cause.** A change of the disk counted only once the OSD had started again, though until then it answers from memory. inotify reports a mapping only when it is closed. And only the
node's own process acted on a report, which may be stalled, or wait a minute for one of Ceph's tools. Its stamp was a time in the page cache, which a device's snapshot leaves alone.

**Fix** (`store/disk.rs`).

- Any change sends the node to the gate at once. inotify's signal is `SIGKILL` and goes to the OSD, so the kernel ends that, whatever the node's process does.
- Before an OSD starts again, a lease shows that nobody has its file open or mapped for writing. Until it is up, any other program that opens the file ends it.
- The stamp is a block that is read and written with `O_DIRECT`, once a second.
- A trial shows first that the file system tells the OSD's writes from others'. If it doesn't, the node says so, and a stranded OSD goes through the gate.

**Tests.** `a_paused_node_whose_disk_is_restored_catches_up_before_the_status_counts_its_copies` and `an_osd_that_starts_again_does_not_take_a_backup_in_a_mapping_past_the_gate` in
`tests/tests/gate.rs`, and those in `store/disk.rs`. None takes a real device back.

**Cost.** Whatever opens `osd/block` for writing, as `touch` and defragmenters do, restarts the node's daemons, and while another node is away it then waits. So does a backup that opens the
file in the seconds in which an OSD starts again. Other backups, `chmod` and `chown` don't count. One small read and one small write a second.

Some snapshots still passed unnoticed, so the stamp [has since moved into the OSD's file](snapshot-beneath-stalled-node.md).

**Found by:** not recorded.
