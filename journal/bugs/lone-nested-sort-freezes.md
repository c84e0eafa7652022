# A counted job with code on its stack almost stood still

**How it showed.** A sort of ten million numbers with a GNU C nested function reached 8 ms of simulated time in 50 s, once its host was counted.

**Cause.** The function's trampoline shares a page with variables. The translator protects each page that it has translated, so every comparison cost a fault and two `mprotect`s. It gave that up for a page that is often written, but only in native guests.

**Fix.** Counted guests do the same: after 4,096 such faults the page's blocks compare their own bytes instead. When that happens depends on the cache, so the count must be the same either way.

**Test.** `a_counted_job_does_not_fault_at_each_store_beside_its_code` in `past_work.rs`. `translations_do_what_the_processor_does` now also runs each random, self-changing program as if its pages were aliased, and demands the same slices and work.

**Cost.** None known.

**Found by:** an independent test of the fixes to counting and parking.
