# One of five nodes that restarted waited for a dead one (K15)

**How it showed.** With one of five nodes dead, another that restarted stayed at "waiting for every other node's disk", and so did the store.

**Cause.** Three steps of the gate needed every node's answer: the promise to hold the pools, the comparison of logs, and the release.

**Fix.** Each has a stand-in for a node that is silent.

- *The promise.* A monitor now holds the pools at rest, and only the leader's node lowers its default, for the moment of a release. It posts a notice
  with the monitors first (`notices.rs`). So a silent node with no such notice has promised.
- *The release.* A node posts a notice before its OSD starts unchecked. A silent node with none doesn't need the pools held.
- *The logs.* If a placement group has served since the absent OSD went down, then the other two confirmed every later write. So it is enough to
  compare logs with the one of them that has caught up. Ceph's `last_epoch_started` and `down_at` say so, and the former doesn't move while a group only peers.

**Tried.** To let any peer that has caught up stand in loses a write: that peer was paused, the other two went on, and one of them died while the
other was rolled back. The model finds that (`a_peer_that_has_not_served_since_cannot_stand_in_for_an_absent_osd`), and so it does if either notice is ignored.

**Test.** The models in `gate/tests/osds.rs` and `holds.rs`. On Ceph, `gate.rs`: `one_of_five_returns_with_an_old_disk_while_another_is_away`, and
`one_of_five_waits_for_a_dead_one_that_may_have_the_only_copy`.

**Cost.** A start runs Ceph's tool up to four more times. Such a return took 38 s on a busy machine, of which 15 s are the wait to be superseded. A silent node
of an older version posts no notices, so upgrade only while all nodes are there. [Some waits are left](dead-node-not-replaced.md).
