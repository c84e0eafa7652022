# `next` never left a loop that waits for another thread (K22)

**How it showed.** It never ended, and virtual time stood still.

**Cause.** gdb steps by single instructions, and a loop is found and parked only while it runs freely.

**Fix.** After 32 stops with registers that were seen before, the server steps once round the loop and lets the thread go. If the kernel
takes it in a state of that loop, it was parked. Otherwise the replay goes back, so that no line is skipped.

**Test.** `next_ends_with_a_loop_that_waits_for_another_thread_and_skips_no_line` in `tests/tests/debug.rs`.

**Cost.** A loop that only looks like a wait costs a few replays of the host.

**Found by** the review that began this round of fixes.
