# A daemon's job that worked for longer than `cpu_budget` was taken for a wait

**How it showed.** A daemon computed for more than `cpu_budget`, and made no call meanwhile but polls that found nothing. [Its control](slowed-job-passes.md) then napped too. The run could pass before the job
was done, or blame it for being late.

**Cause.** Let the control do work W. Take a job that needs more than W, and a relay that counts its rounds for ever. Within W the two make the same calls, and have the same
registers and writable memory in every round. So no evidence tells them apart, and whatever lets the relay nap lets the job nap.

**Fix.** Neither naps: only a loop that provably changes nothing does. A poller whose rounds are long [has its host counted](../automatic-counting.md), and stops the run with `EndlessComputation` once it has computed for `cpu_budget`.

**Tried before.** A control with no bound, which took half a second for each simulated second of a relay that computes. Calling a pass undecided if a loop had outlasted its control.
Sparing the relays whose memory comes back to an earlier state: Python 3.11 numbers every store to a global variable, so its memory counts the rounds though its program doesn't.

**Test.** `what_fails_at_the_end_of_a_daemons_job_is_reached` in `polling.rs`, and `a_job_that_outlasts_the_budget_stops_the_run_by_name` in `automatic.rs`.

**Cost.** All the rounds of a relay that changes memory are in the trace. One that also computes for over 50 µs a round costs up to four real seconds for each simulated one, and [needs a setting to pass](computing-job-passes.md).

**Found by:** not recorded.
