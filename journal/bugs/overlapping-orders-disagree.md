# Two orders for the same seeds showed different rates

**Found by** an independent test of the fleet, before any release had it.

**How it showed.** A submitter was killed and started again, so its store had two orders. `fleet status` gave each a part of the rate, twice the time left, and another count of done runs.

**Cause.** An order counted only the jobs that were handed out under it. Its queue kept the runs that another order's jobs had made, until its own turn came.

**Fix.** An order counts every job that has a run of its own, and a run that is handed out leaves the other orders' queues.

**Test.** `orders_for_the_same_seeds_show_the_same_progress` in `sweep/src/tests/dispatch/operating.rs`.
