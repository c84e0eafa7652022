# Idle threads on a ticket lock never come to rest

This is still open.

**How it shows.** Two threads look for a job under a ticket lock, and a simulated hour takes real hours.

**Cause.** Threads rest only [if the whole host is again as it once was](idle-spinlock-never-rests.md), and the tickets keep rising.

**What was tried.** Nothing more. Such threads do what a job does that counts its rounds, so [whoever leaves their rounds out passes some failing job](../fixed-prices.md).

**Script.** `tests/known_bugs/known/idle-ticket-lock-never-rests`.

**Found by:** a reading of the fixes to counting and parking.
