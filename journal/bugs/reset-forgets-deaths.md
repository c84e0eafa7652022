# A new queue forgot how many workers a seed had killed

A seed that killed a machine which was slow to come back was first in each new queue, and was never set aside.

**Cause.** Only the queue counted deaths, by its deliveries.

**Fix.** Each takeover leaves a record. A queue that is built again takes its counts from those, and sends its first 16 runs as abandoned, so that
their workers leave one. A run that kills is among those, or soon will be.

**Test.** `a_seed_that_takes_the_queue_down_with_each_worker_is_set_aside` in `tests/tests/workers.rs`.

**Cost.** Sixteen jobs of one run, and as many small records, each time that a queue is built again.

**Found by** the review that began this round of fixes.
