# A job passed before its failure if something spun beside it

**How it showed.** A daemon's job of a million polls aborts within 2 s on Linux. A run of 10 s passed if a thread or another service of its host kept yielding.

**Cause.** Polls were slowed, and the lost time was paid back at the end. One waiting thread excused its whole service, and a job that had only waited for another service's slowed calls was owed nothing.

**Fix.** [A poll has one fixed price](../fixed-prices.md). A `native` thread is not slowed while one that isn't `native` is ready.

**Test.** `a_random_job_fails_in_time_and_a_shorter_run_is_its_beginning` in `poll_prices.rs`. Also `a_native_spinner_does_not_slow_a_job_beside_it`.

**Cost.** That of the fixed price: a loop that polls and changes memory makes 250 times as many calls.

**Found by:** an independent review of the stated limits.
