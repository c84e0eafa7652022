# A spin with a fence was never parked

**How it showed.** A wait of 30 simulated seconds took hours.

**Cause.** The watchdog must leave such a loop to the count of fences, and 1,024 fences bought at most 25 µs.

**Fix.** The fence's trap comes at the same place in every run. If the thread's registers and all its writable memory are the same at two of them, it is parked there (`kernel/src/run/spin.rs`). The wait now takes 0.1 s.

**Test.** `a_loop_with_a_fence_that_changes_nothing_is_parked` in `spins.rs`.

**Cost.** A hash of 512 bytes at each trap, and of all memory at doubling intervals while the registers repeat. Digests of such runs change.

**Found by** the review that began this round of fixes.
