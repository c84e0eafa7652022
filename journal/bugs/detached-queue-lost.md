# A detached sweep stopped for good when its queue was lost

The workers waited in silence, though the store listed the pending seeds. This is K10.

**Cause.** Only a submitter built a queue, and only it knew how the seeds were to be run.

**Fix.** A submitter leaves an order in the store, and withdraws it when it ends or stops on purpose. A worker that has seen an order beside an empty,
closed or failing queue for three leases builds it again. Workers take turns at that by a put-if-absent. A queue that [has no leader](queue-without-leader.md)
is thus replaced with or without a submitter.

A first version took the time since it had first seen any order. A worker that woke from a stall then built a queue that a submitter was just
building, which `fleet/` caught. Now only the time between its own looks counts, for one and the same order.

Orders were at first withdrawn by deleting them, which looks like a loss to anybody who watches the store. Now a mark withdraws them, and
`collect` deletes both.

**Test.** `workers_build_the_queue_of_a_detached_sweep_again_but_not_of_one_that_was_stopped` in `tests/tests/workers.rs`.

**Cost.** Two new folders in the store. An order whose last seeds are waiting for a submitter has one worker list the store every three leases.

**Found by** the review that began this round of fixes.
