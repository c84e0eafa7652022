# A restored run could begin again from time zero

**How it showed.** Once, on an emulated machine under load, a run didn't use its snapshot. The digest was right.

**Cause.** By reading, since it never showed again: a stall looks like ticks that Linux has missed, and those had the host metered from time zero.

**Fix.** No snapshot is saved after missed ticks. So a restored host is metered only from the quarter second that has its snapshot.

**Test.** `missed_ticks_cast_no_doubt_on_the_periods_before_a_snapshot` in the kernel's tests. The test on Linux 6.1 has the default `execution` again.

**Cost.** None. A snapshot from the middle of a quarter second still can't serve such a run.

**Found by:** CI.
