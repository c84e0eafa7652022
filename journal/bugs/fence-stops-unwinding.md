# A signal found a fenced loop in a trampoline

**How it showed.** `backtrace` stopped short, and `pthread_cancel` skipped clean-ups.

**Cause.** The thread was switched and signalled at the trap, where there are no unwind tables.

**Fix.** The trap now comes after the fence, and the kernel takes the jump back as part of it.

**Test.** `a_signal_finds_a_loop_with_a_fence_in_its_own_code` in `spins.rs`.

**Cost.** Some 11 bytes more in each fence's trampoline, so addresses and digests may change.

**Found by** the review that began this round of fixes.
