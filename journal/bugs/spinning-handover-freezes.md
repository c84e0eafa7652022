# Threads that handed over by spinning froze all hosts

**How it showed.** Two threads took 50,000 turns, at 12 ms of CPU time each, until the attempt ended with 4.

**Cause.** Each wait was found anew by real ticks, and parking counted as no work.

**Fix.** [64 parkings](../past-work.md) within a quarter of a simulated second have the host counted.

**Test.** `threads_that_hand_over_by_spinning_are_counted_and_get_no_later` in `past_work.rs`.

**Cost.** Such a host stays counted. Not measured.

**Found by:** an independent test with real programs.
