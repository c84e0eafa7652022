# A replay that was cut short was said to diverge

**How it showed.** `trace syscalls --replay --to T` exited with 1 if T fell between two clock reads.

**Cause.** The early end wrote a shorter series of clock reads, which was compared with the stored one.

**Fix.** The list ends at a stored series that reaches past T.

**Test.** `faithful_tools::a_replay_that_ends_between_clock_reads_has_not_diverged`.

**Cost.** None. The script that first showed it spins for 3 s, and allows each replay 40 s of real time. At [the fixed price of a poll](../fixed-prices.md) that is some 75 million reads of the clock,
which can take longer, so it can't tell. With no such limit, both of its replays end without an error.

**Found by:** an independent test of the tools.
