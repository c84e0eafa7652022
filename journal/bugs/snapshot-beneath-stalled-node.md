# Open: a store's node can miss that its disk has gone back to a snapshot

A node that is stopped always passes the gate, and one that runs [notices a change of its disk](running-osd-keeps-backup.md). These are left. In each, `store status` counts copies that
are gone, and beside a node that has missed the same writes, while the third is away, confirmed objects can be denied.

**A machine goes back together with its memory.** No rule of ours can help. Take two histories in which C is paused, and then A. In one, B was paused too, and resumes. In the other, A and
B confirmed a write, and B resumes from a snapshot that was taken before it. B and C hold the same bytes in both, in memory as on disk. The store must go on in the first, since only one
node is away, and so it denies the write in the second. A clock can't tell them apart either.

**A mounted file system or its device goes back, and the stamp was not renewed since the snapshot.** That is within a second of it, or for as long as the node's own process is stalled while
its daemons go on. If the OSD is just starting again, it may also be up before the next look at the stamp. Stray writes to the device that spare the stamp are damage, for Ceph's checksums.

**A restore that inotify hasn't reported yet,** through a mapping or by asynchronous writes, is noticed when its file is closed. No OSD starts again meanwhile, but one that runs goes on.

**What was considered.** To send a node to the gate after every stall would make each pause a restart, which waits for a node that is away. To have the old OSD write a token that the new one must
find needs one of Ceph's commands for tests, and a way to keep an OSD from booting until it has been asked. We have not built that, and it would cover only the OSD that starts again.

`tests/known_bugs/lost/snapshot-beneath-stalled-node/run.sh` shows the stalled process.
