# A replay that was cut short was said to diverge

**How it showed.** `trace syscalls --replay --to T` exited with 1 if T fell between two clock reads.

**Cause.** The early end wrote a shorter series of clock reads, which was compared with the stored one.

**Fix.** The list ends at a stored series that reaches past T.

**Test.** `faithful_tools::a_replay_that_ends_between_clock_reads_has_not_diverged`.

**Cost.** None.

**Found by:** an independent test of the tools.
