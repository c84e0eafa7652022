# A spinning server answered ever later

**How it showed.** A server spun on a flag in 64 MiB of shared memory. Its 68th answer took over a second.

**Cause.** The delay before a retry grew unless a hash of memory showed progress, and that hash left large mappings out.

**Fix.** A parked thread is [retried after 100 µs](../past-work.md), however long it has waited.

**Test.** `threads_that_hand_over_by_spinning_are_counted_and_get_no_later` in `past_work.rs`.

**Cost.** A spinner beside a busy thread has its host counted. Not measured.

**Found by:** an independent test of execution.
