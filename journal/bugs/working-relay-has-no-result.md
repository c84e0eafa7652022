# A relay that worked between its polls could never pass

This is still open for a relay whose memory changes in each round, as Python's does, or is too large to hash. `tests/known_bugs/known/working-relay-has-no-result` shows it.
The one rule that ended such a run [passed failing jobs](signal-check-ends-job-early.md), and no other has been found.

**How it showed.** A Python relay polled a socket and swept a table in each round. Every run of it stopped with `UnfinishedComputation`, whose advice is to make the run longer.

**Cause.** Its rounds add up to one endless computation, and no run passed in the middle of one.

**Fix.** No end waits for a thread whose whole state comes back between its polls. To take any empty poll for enough was tried twice, for every end and for the stop time alone, and [passed jobs before their failures](signal-check-ends-job-early.md). Other relays need `execution: counted`, as the error says.

A third try, `2dd9042a`, let a thread run on as counted once it had polled for input throughout `cpu_budget`. That gave long runs of such a relay a result. But a polling job that would fail
after both its budget and the run's end then passed, where it stops by name. That weakens P147, so it was taken out again. Short runs stopped in any case.

**Test.** `a_relay_that_works_between_its_polls_has_a_result` and `a_job_that_polls_for_input_does_not_pass_by_outlasting_the_budget` in `past_work.rs`.

**Cost.** Such a thread's memory is hashed now and then. Not measured.

**Found by:** the script of [an earlier bug](busy-poller-freezes.md).
