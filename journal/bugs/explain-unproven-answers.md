# `explain` and `shrink` named causes that no run had shown (K23)

**How it showed.** At full size `explain` once named the wrong relay. It also blamed a partition on the packet before it, and called a
future good in which the host failed in another way.

**Cause.** The wrong relay was a guess after the budget had run out, under a heading that stated a range of times as a fact. Faults of the
network leave no strike in the trace, so they were no suspects. A trial was asked only for one signature.

**Fix.** Nothing is stated, and nothing starred, without the two runs of full length. Faults of the network are suspects. A future with a
new failure on the host, or one that was stopped, shows nothing. For `shrink`, see `shrink-drops-remedy`. Two bugs with one signature can
still stand in for each other there, since nothing but the signature tells them apart.

**Test.** `a_partition_is_not_blamed_on_the_packet_before_it` and `a_future_that_fails_in_another_way_has_not_gone_well` in
`tests/tests/explain.rs`.

**Cost.** `explain` says more often that it can't tell.

**Found by** the review that began this round of fixes (K23), among the problems that were already recorded.
