# A node went on standing aside for one whose disk hung

**How it showed.** The link between nodes 1 and 2 was cut, so node 2 stood aside. Then node 1's file system was frozen. Nodes 2 and 3 were sound and linked, but took no write for 120 s. No data was lost.

**Cause.** The [watchdog](hung-disk-stalls-store.md) paused node 1's daemons, but its status still said that it served, and the kernel still took connections for them. So node 3 told node 2 that it reached node 1.

**Fix.** The watchdog publishes its pause, and `store/links.rs` doesn't count such a node as reached. No rule of the gate has changed.

**Tests.** `nobody_yields_to_a_node_whose_disk_hangs` in `links.rs`, and that of `watchdog.rs`.

**Cost.** Nodes' answers have one new field.

**Found by** an independent tester who tried to break the watchdog.
