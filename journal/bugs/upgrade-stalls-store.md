# A store's node that was upgraded first never served, and took an older one's silence for a promise

**How it showed.** One of three nodes was restarted with [the new gate](restart-waits-for-dead.md), and stayed at "comparing its disk with the others" with the
pools held. And by reading: a silent node of the older version has no notice, even while its old disk is peering, so the pools would have been released under it.

**Cause.** A node's view had a new field, without which it wasn't understood. And nothing told a node that posts no notices from one that has none.

**Fix.** The gate no longer needs that field. Each node says once, with the monitors, that it posts notices. A silent one that hasn't counts as having all of them.

**Test.** `gate.rs`: `one_of_five_waits_for_a_silent_one_that_never_said_that_it_posts_notices`. By hand, three nodes were upgraded in turn, and each served again after 14 s.

**Cost.** One more call of Ceph's tool in a start. The promise is never taken back, so to go back to an older version, stop all nodes first.
