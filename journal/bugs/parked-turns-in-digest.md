# A parked thread's turns reached the digest

**How it showed.** Four runs of one seed gave four digests. While a service caught up before an early end, one thread was parked and another had the host counted.

**Cause.** The work since the clock last moved goes into the trace at an onset. It included the turns that a cycle had made until a real tick noticed it, because the clock was held.

**Fix.** Parking clears that count, and [the clock is never held](../fixed-prices.md).

**Test.** `the_turns_of_a_parked_thread_leave_no_trace_in_the_onset` in `past_work.rs`.

**Cost.** None of its own.

**Found by:** an independent test of execution.
