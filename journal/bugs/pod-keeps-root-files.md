# Pod keeps root files

**How it showed.** An imported container keeps files outside its volumes across restarts and crashes, so a chart that loses all data at each restart passes, and nothing is named.

**Found by** an independent test of the clients and connectors.

**Cause.** Containers wrote to their host's one tree.

**Fix.** Each start gets a new tree, which borrows the volumes.

**Test.** `broken_imports.rs`: `only_volumes_outlast_a_container`.

**Cost.** Not measured.
