# One sick worker used up the tries of healthy seeds

A worker with a full disk took each of its failed seeds again, and set it aside before any other had tried.

**Cause.** Nothing said whose a failure was, or whether the machine had caused it.

**Fix.** The record names the worker. A worker that has failed a run asks whether there is any that hasn't, and if so leaves the run to it, for
however long that one is busy. A failure that is plainly the machine's never counts against the run: if no worker is fit, the run is postponed, and
the next submitter tries it unasked. Three such runs in a row end the command, so that full disks everywhere don't make it go on for ever.

**Test.** `a_sick_worker_leaves_its_seeds_to_one_that_is_busy` in `tests/tests/workers.rs`.

**Cost.** New kinds of record, and a new request on the queue. A lone worker waits 2 s for an answer before each retry.

**Found by** the review that began this round of fixes.
