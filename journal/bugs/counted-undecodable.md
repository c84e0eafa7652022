# Counted, two kinds of bad instruction gave the wrong signal (K84)

**How it showed.** One of over 15 bytes gave SIGILL, and an invalid opcode at the end of a page gave SIGSEGV. Linux does the reverse.

**Cause.** The decoder calls the first invalid, and reads on after the second.

**Fix.** The translator tells them apart.

**Test.** `a_fault_is_the_same_when_it_is_counted` in `processor.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K84).
