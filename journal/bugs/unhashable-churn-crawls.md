# Idle threads on a spinlock never rested beside a large mapping

**How it showed.** With 2 GiB of private or 64 MiB of shared memory, 12 simulated seconds of such threads took 11 to 16 s of CPU time.

**Cause.** Only a look at all the memory could show that they were idle, and it was too large for one.

**Fix.** Where whole looks are rare, [the trails of the threads' stores](../churn.md#where-no-look-comes) take their place. A simulated hour now takes 2 to 3 s.

**Test.** `idle_threads_come_to_rest_though_their_memory_is_too_large_to_hash` in `past_work.rs`. The test before it has a job whose progress is only in such a mapping.

**Cost.** Trailed threads go by single steps. Their digests change.

**Found by:** an independent test of the fixes to counting and parking.
