# A worker that never succeeded passed between two tries

**How it showed.** Its allowed failure was retried for the whole run, which passed, even with a `deadline`.

**Cause.** Only starts that had been made were judged.

**Fix.** A service that waits to retry a failure has not ended, at a deadline or at the end of the run.

**Test.** `a_worker_that_waits_for_its_next_try_has_not_ended` in `tests/tests/starts.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
