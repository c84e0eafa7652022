# A few large orders unseated every keeper that was elected

**How it showed.** With four orders of ten million seeds, one restart was followed by elections without end, and by no job.

**Cause.** To open an order listed each of its seeds, which took seconds under a lock for which the keeper's other threads waited. So it missed the renewal of its lease.

**Fix.** An order's queue holds ranges (`dispatch/src/queue.rs`). To open one still reads each result that its sweep has, so millions of *results* may do the same. That was not tried.

**Test.** `a_queue_gives_exactly_the_seeds_that_are_not_settled` there, and `large_orders_take_a_keeper_no_memory` in `tests/tests/keepers/inputs.rs`.

**Cost.** None known.

**Found by:** an independent test of the fleet.
