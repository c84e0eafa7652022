# A store node with an old disk voted

**How it showed.** C was paused while A and B went on. B restarted with an old disk, C woke and A stalled. B and C formed a quorum, and committed other
maps under numbers that A and B had used.

**Cause.** The gate added up cached claims to be in *a* quorum. A and C made them of two different quorums, both gone.

**Fix.** The monitors are asked afresh, and `gate::has_quorum_without` wants a majority to name one election, whose quorum lacks this node. Three more
holes, found by reading, are closed too:

- A monitor that has just been elected may not yet have heard what it missed. So the leader commits a write after each election, and only then does it count.
- A node could decide, stall, and start its monitor after the others had counted on its absence. It now announces itself, and looks again.
- A monitor that was stopped while it copied another's store passed for fresh, though it throws that copy away.

At first that write was made with the `ceph` tool, which takes seconds to start on a busy machine. The leader's count of commits is read instead.

**Tests.** `cluster/src/store/gate/tests/` runs the real rules in every state of a model: 2.2 million states of three monitors, with anything happening
between two answers, and 1.4 million of five, whose answers come at once. Slow answers on five are only sampled. The model forks if the election, the write
or the announcement is ignored. On Ceph: `one_of_three_does_not_vote_with_an_old_disk_on_claims_of_quorums_that_are_gone` in `tests/tests/gate.rs`.

**Cost.** A node that restarts at once waits until the others have noticed, elected and written. On a busy machine its monitor started after 8 s in place of 0.7, and it
served after 13 s in place of 9. One that has been away for longer is no slower. If another fails in that time, it waits for
that one too. Nodes speak a new protocol on port 7481, so all must be upgraded together.

**Found by** the review that began this round of fixes.
