# Workers kept room only for a sweep's mean run

**How it showed.** By reading: a worker that had met no large run of a sweep admitted as many as the fleet's mean allowed, so each worker had to meet the kernel's killer for itself.

**Cause.** The dispatcher kept only the mean.

**Fix.** It tells each worker the largest run so far, or all of that worker's memory if that is less (`dispatch/src/size.rs`). The mean still decides which workers are too small, so that one large run keeps none from the others. Nothing can foretell the first run that is larger than all before it.

**Test.** `a_worker_keeps_room_for_the_largest_run_so_far_or_else_all_that_it_has` in `crates/sweep/src/tests/dispatch/recovery.rs`.

**Cost.** Where memory is the limit, one large run lowers how many all workers make at once. Not measured.

**Found by:** the author of the dispatcher.
