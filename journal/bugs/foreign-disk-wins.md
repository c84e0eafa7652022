# A disk from an earlier store of the same plan could replace the present store

**How it showed.** By review of the gate. Starting a plan with every folder empty makes a second store with the same keys. If a backup of the first then
came back on one node, the gate took it for an old disk. But Ceph replaces the shorter of two monitors' logs with the longer, whichever store that is of.

**Cause.** The gate assumed that all disks of one plan have one history.

**Fix.** Once its monitor has been in a quorum, a node writes the time at which the store was made to `store-created`, and publishes it. No monitor is
admitted beside one of another store, and `store status` names those that wait for this reason. A backup may be older than that file, and
was at first taken for an old disk. Copied over a node's folder, it even kept the new store's file. So a node always reads the time from its
monitor's first map before it comes to the gate, and corrects the file.

**Tests.** `a_disk_from_an_earlier_store_of_the_same_plan_is_kept_out` in `tests/tests/gate.rs`, and `monitors_of_two_stores_never_meet`.

**Cost.** A new file in a node's folder, and three more runs of Ceph's tools at each start. If all nodes start together with disks of two stores, all wait until somebody empties those that are unwanted.

**Found by** a review of the code; whose is not recorded.
