# A loop that caused calls now and then escaped `cpu_budget`

**How it showed.** A Java thread that waited in a loop which allocates froze all hosts, with no warning.

**Cause.** Each call of the garbage collector reset the watchdog.

**Fix.** Each host has a debt of real CPU time, which its virtual time pays off (`shim/src/budget.rs`). It earns a warning, and then ends the attempt with exit status 4 and advice. A host that moves new data gets more: see [the manual](../../docs/time.md#loops-that-never-end).

**Test.** `a_loop_that_holds_the_clock_back_is_given_up_on_whatever_calls_it_makes` in `spins.rs`.

**Cost.** No speed. A native host that computes for over ten minutes with next to no virtual time, or for two with no new data, now needs a higher `cpu_budget`.

**Found by** the review that began this round of fixes.
