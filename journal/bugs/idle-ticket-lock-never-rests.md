# Idle threads on a ticket lock never come to rest

This is still open.

**How it shows.** Two threads look for a job under a ticket lock, and a simulated hour takes real hours.

**Cause.** Threads rest only [if the whole host is again as it once was](idle-spinlock-never-rests.md), and the tickets keep rising.

**Why there is no fix.** Give the loop one more line, which aborts at a ticket that its argument names. With 100,000 it fails, on Linux and inside. With a later ticket the same code does the same until then, with no call, and no state comes twice. So a rule about the past rests both or neither, and [whoever rests the job passes it](../fixed-prices.md).
The rules that exist rest threads whose memory and registers, or whose stores, come back. To leave the tickets out of those would also leave out the tally of `a_job_whose_handovers_show_only_in_memory_fails_in_time`.

**Figures.** That program took 27 s of CPU time for one simulated second and 37 s for two, in one run each on a loaded machine. So an hour takes some ten.

**Script.** `tests/known_bugs/known/idle-ticket-lock-never-rests`.

**Found by:** a reading of the fixes to counting and parking.
