# A counted thread stayed inside an `inc` across a stop

**How it showed.** With several `cpus`, a program with no race lost writes that it made while the other thread was stopped, or its page read-only.

**Cause.** The first half of a split update was dropped only for a handler or a pinned thread.

**Fix.** It is also dropped when the thread is suspended, and after each call in which Linux interrupts the other processors: changes of mappings, `fork` and `membarrier`.

**Test.** `no_thread_stays_inside_an_instruction_when_linux_would_interrupt_it` in `spins.rs`.

**Cost.** Nothing, but for the digests of such runs.

**Found by** the review that began this round of fixes.
