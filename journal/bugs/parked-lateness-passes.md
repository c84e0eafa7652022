# A parked thread was not retried before the end

**How it showed.** A thread's flag was set at 80 s, and it would then have aborted. A run of 83 s passed.

**Cause.** The delay before a retry grew by an eighth each time, with no bound.

**Fix.** A parked thread is [retried after 100 µs](../past-work.md), however long it has waited.

**Test.** `a_thread_that_has_been_parked_for_long_still_sees_its_flag_in_time` in `past_work.rs`.

**Cost.** A spinner beside a busy thread has its host counted. Not measured.

**Found by:** an independent search for the siblings of earlier bugs.
