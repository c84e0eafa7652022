# Open: a daemon's long job is taken for a wait, and blamed

**How it shows.** A daemon does a job of 200,000 parts, and polls between them without reading the clock. It [naps](daemon-job-slowed.md), in the control too, and fails a deadline that it meets when it is counted.

**What was tried.** Calling every failure during naps undecided, and letting a thread nap no more once it has finished a job. [Both harmed ordinary pollers](logging-poller-freezes.md).

**Why no fix is possible.** Let the control make N rounds. A job of N + 1 parts and a relay that waits for ever make the same calls in all of them, and both change their memory. The relay's failure needs a plain verdict, and the job's must not get one.
With no bound, the control is the [frozen run](busy-poller-freezes.md) that naps are there to prevent.

**Script.** `tests/known_bugs/verdicts/long-job-blamed`.
