# `store status` said that all copies were there before they were

**How it showed.** A paused node woke, and `store status` exited with 0 at once. Replacing the other two disks on its word lost 20 of 20 objects.

**Cause.** Each node gave a cached word on the state machine's `Clean`, which a group with two copies reaches too.

**Fix.** `health::judge` is a pure function of fresh views. All nodes must name one election and one map, and by that map each group's primary must call it
`active+clean`, with three members and no copy that a scrub has found bad. Ceph now repairs those by itself. A gateway that doesn't answer is named too.

**Tests.** `disks_can_be_replaced_as_soon_as_the_status_says_that_all_copies_are_there` in `tests/tests/gate.rs`, and the model in
`cluster/src/store/gate/tests/osds.rs`, on three and five nodes.

**Cost.** `store status` takes up to 11 s while a daemon stalls, and exits with 1 for the moment in which a new map spreads. Its wording has changed.

**Found by** the review that began this round of fixes.
