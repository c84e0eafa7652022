# Five store nodes forked their history, and never answered again

**How it showed.** Two of five nodes were paused, and a third restarted with an old disk. The two woke as the last two stalled. The three stale monitors
formed a quorum, and aborted at every start once they had met the others.

**Cause and fix.** Those of [old-disk-votes](old-disk-votes.md).

**Tests.** `one_of_five_does_not_vote_with_an_old_disk_on_claims_of_quorums_that_are_gone` in `tests/tests/gate.rs`, and the model of five monitors.

**Cost.** As there. A store that has forked already is not mended by this.

**Found by** the review that began this round of fixes.
