# A run passed before a daemon's job of many small parts was done

**How it showed.** A daemon polled between a million parts of a job, and then failed an assertion. That takes a quarter of a second on Linux. Here each part took 25 µs, so a run of 20 s ended first, and passed.

**Cause.** The polls get dearer, so that a loop that only waits can run for an hour. Such a loop and such a job [can't be told apart](job-outlasts-budget.md) until the job ends.

**Fix.** Before its end a slowed process [catches up](../catching-up.md). A failure is then judged as usual, and a job that ends without one stops the run by name.

**Test.** `a_job_that_the_end_would_cut_short_catches_up`, and the four tests after it in `polling.rs`.

**Cost.** A daemon that polls to the end, and isn't proved to wait, takes some real seconds more. A job that outlasts the credit [was a limit](job-outlasts-credit.md).

**Found by:** an independent test of `execution: auto`, which compared verdicts with Linux.
