# One of five nodes that restarted waited for a dead one (K15)

**How it showed.** With one of five nodes dead, another that restarted stayed at "waiting for every other node's disk", and so did the store.

**Cause.** Three steps of the gate needed every node's answer: the promise to hold the pools, the comparison of logs, and the release.

**Fix.** Each has a stand-in for a node that is silent.

- *The promise.* A monitor now holds the pools at rest, and only the leader's node lowers its default, for the moment of a release. It posts a notice
  with the monitors first (`notices.rs`). So a silent node with no such notice has promised.
- *The release.* A node posts a notice before its OSD starts unchecked. A silent node with none doesn't need the pools held.
- *The logs.* Ceph lets a placement group peer only if it has heard from one of the OSDs that served it last. So if it peers without the returning OSD, among
  OSDs that have all caught up, its primary knows every confirmed write. The returning OSD then need only compare logs with that same run of that primary
  (`gate::StandIns`). If either is marked down in between, it stops and looks again.

**Tried.** To let any peer that has caught up stand in loses a write: that peer was paused, the other two went on, and one of them died while the
other was rolled back. The model finds that (`a_peer_that_has_not_peered_since_cannot_stand_in_for_an_absent_osd`), and so it does if either notice is ignored, or an old map is believed.

The first rule for the logs was that the group had *served* since the absent OSD went down. Two nodes that went down together then still waited for each other.
And it let a disk that was still being filled stand in, which the model doesn't know of. It [broke upgrades](upgrade-stalls-store.md) as well.

**Test.** The models in `gate/tests/osds.rs` and `holds.rs`. On Ceph, `gate.rs`: `one_of_five_returns_with_an_old_disk_while_another_is_away`,
`one_of_two_that_went_down_together_returns_alone_with_an_old_disk`, `an_empty_disk_that_is_still_being_filled_does_not_serve_with_a_lagging_one` and
`one_of_five_waits_for_a_dead_one_that_may_have_the_only_copy`. They ask Ceph for three nodes that share a group: of the ten choices, one shares none.

**Cost.** A start runs Ceph's tool up to five more times. Such a return took 38 s on a busy machine, of which 15 s are the wait to be superseded.
[Some waits are left](dead-node-not-replaced.md).
