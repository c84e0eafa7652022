# A relay that worked between its polls could never pass

This is still open for a run that is shorter than `cpu_budget`, if the relay's memory changes in each round, as Python's does, or is too large to hash. `tests/known_bugs/known/working-relay-has-no-result` shows it.

**How it showed.** A Python relay polled a socket and swept a table in each round. Every run of it stopped with `UnfinishedComputation`, whose advice is to make the run longer.

**Cause.** Its rounds add up to one endless computation, and no run passed in the middle of one.

**Fix.** No end waits for a thread whose whole state comes back between its polls. To take any empty poll for enough was tried twice, for every end and for the stop time alone, and [passed jobs before their failures](signal-check-ends-job-early.md).

**Other relays.** A thread that has computed for all of `cpu_budget`, and has polled descriptors for input within its last second, runs on as under `execution: counted`. It no longer stops the run with `EndlessComputation`, and no end waits for it.
Only its past work decides that. A run that failed still fails, since this only replaces a stop. But a job that polls for input, and would fail after both its budget and the run's end, now passes where it stopped by name. So it does on Linux, and when it is counted. P147 notes the exception.

A lower threshold would pass the job of 4.5 s in `past_work.rs` at 150 ms again, or end its run with its client, before it fails. So a shorter run still stops, and the advice to make it longer now leads to a result.

**Test.** `a_relay_that_works_between_its_polls_has_a_result` and `a_relay_that_counts_its_rounds_has_a_result_once_it_has_used_the_budget` in `past_work.rs`.

**Cost.** Such a thread's memory is hashed now and then. Not measured.

**Found by:** the script of [an earlier bug](busy-poller-freezes.md).
