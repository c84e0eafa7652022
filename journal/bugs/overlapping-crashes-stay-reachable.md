# Crashes that overlapped gave no EHOSTUNREACH

**How it showed.** Two crashes of 30 s kept a host down for 55, and its neighbours only timed out.

**Cause.** Each crash counted the 35 s of trust from its own start.

**Fix.** They count from when the host lost its power.

**Test.** `crashes_that_overlap_make_one_absence` in `network_aims.rs`.

**Cost.** None.

**Found by:** an independent test of the fixes to the network's faults.
