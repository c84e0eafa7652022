# A stalled job was never raced while its store had other work

**How it showed.** A worker hung with one of a user's two seeds. She waited for all 200,000 that another user had ordered in the same store.

**Cause.** [The rule for a busy fleet](busy-fleet-never-races.md) went by sweep, so his timely jobs hid that hers were all overdue.

**Fix.** It goes by order. An order is held up if all the jobs that have its runs are overdue, whichever order they were given for (`dispatch/src/race.rs`).

**Test.** `nor_does_an_order_wait_for_another_of_its_own_sweep` in `sweep/src/tests/dispatch/recovery.rs`.

**Cost.** A store whose runs are merely long may take a racer for each order, where it took one in all.

**Found by:** an independent test of the fleet.
