# A hunt that ended deleted a detached sweep's jobs

The rest of that sweep was never run.

**Cause.** A submitter that stopped closed the queue, whoever else had jobs in it.

**Fix.** The queue stays open while the store has anybody else's [order](detached-queue-lost.md). A sweep that stops at its first failure still closes
it, to drop its own jobs, and the workers then queue those of the other orders again.

**Test.** `a_hunt_that_ends_leaves_the_jobs_of_a_detached_sweep` in `tests/tests/workers.rs`.

**Cost.** The few jobs that such a hunt had queued are still run.

**Found by** the review that began this round of fixes.
