# A relay that worked between its polls could never pass

This is still open for a relay whose memory changes in each round, as Python's does, or is too large to hash, if the stop time lies beyond `cpu_budget`. `tests/known_bugs/known/working-relay-has-no-result` shows it.
The one rule that ended such a run early [passed failing jobs](signal-check-ends-job-early.md), and no other has been found.

**How it showed.** A Python relay polled a socket and swept a table in each round. Every run of it stopped with `UnfinishedComputation`, whose advice is to make the run longer.

**Cause.** Its rounds add up to one endless computation, and no run passed in the middle of one.

**Fix.** At the stop time, a thread may go on if it has polled its descriptors in vain within its last 250 ms of work. It is counted, so a job with such polls is about as far as on Linux. An early end needs proof that the thread's whole state comes back: without that, it [passed jobs before their failures](signal-check-ends-job-early.md).
`EndlessComputation` still stops the relay after `cpu_budget` of simulated time, since following it takes about as much real time. Raising that now helps.

**Test.** `a_relay_that_works_between_its_polls_has_a_result` in `past_work.rs`.

**Cost.** Such a thread's memory is hashed now and then. Not measured.

**Found by:** the script of [an earlier bug](busy-poller-freezes.md).
