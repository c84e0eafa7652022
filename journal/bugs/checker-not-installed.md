# A missing interpreter was stored as a seed's failure

A worker without `python3` stored every seed as failed, for good.

**Cause.** The statuses 126 and 127 counted as the checker's verdict.

**Fix.** They give no result, and count as [the machine's fault](sick-worker.md).

**Test.** `a_machine_that_lacks_the_checkers_interpreter_gives_no_verdict_and_needs_no_retry` in `tests/tests/workers.rs`.

**Cost.** A checker can't use those two statuses to fail a run.

**Found by** the review that began this round of fixes.
