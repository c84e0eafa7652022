# Letting a restarted node do without a dead one lost writes (K15, taken out again)

**What was built** (`166dad5` to `6a88c49`). On five or more nodes, one that restarted no longer waited for a dead one. Notices with the monitors stood in for a silent
node's promise to hold the pools. For its logs, the primary of each placement group stood in, if it had peered among OSDs that had all caught up. Models of 13 million
states held, and so did ten tests on Ceph with backfill forced.

**How it showed.** On Ceph, in one of two runs of this order, confirmed objects were gone for good (`NoSuchKey`). A, P and R have a group's copies.

1. A is paused. P and R go on, R is backed up, and they confirm more writes.
2. R is rolled back, and meets A while P is paused. The pools are held, so they serve nothing. But A takes R's old log, and with it the `last_epoch_started` of step 1.
3. A is paused and P resumed. R returns with an empty disk, and P stands in for A. R counts as caught up while it is still being filled, and the pools are released.
4. P is paused and A resumed. Ceph takes R for a witness of step 1, and A for the one whole copy of that time. They serve without the writes, and P drops those when it returns.

**Cause.** A held pool doesn't serve, but its OSDs still copy logs and objects. So an old disk makes others look newer than they are, and only a comparison of *all three*
copies undoes that. The models knew neither of `last_epoch_started` nor of backfill.

**Tried, on paper.** To wait until R is full closes this order, but not its sibling. An R that has caught up with all there, and is still being filled, can be filled from an old disk
under a hold. It is then whole, a witness and wrong, and would stand in.

**Fix.** The gate is again as it was before: an OSD that has not been superseded waits for every node.

**Test.** `gate.rs`: `a_disk_that_is_being_filled_does_not_vouch_for_a_laggard_that_has_met_an_old_one`. Tests of five nodes ask Ceph for three that share a group, since not every three do.

**Cost.** [The wait is back](dead-node-not-replaced.md).

**Found by:** not recorded.
