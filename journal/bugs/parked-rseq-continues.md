# A parked thread went on inside a restartable sequence

**How it showed.** A correct per-CPU counter lost updates, native or counted.

**Cause.** Only the end of a counted slice aborted a sequence.

**Fix.** One place does it for every way of switching: where a thread goes back to its own code, if it came in by no call and another thread has run since.

**Test.** `no_thread_goes_on_inside_a_restartable_sequence_after_another_has_run` in `spins.rs`.

**Cost.** A comparison at each return.

**Found by** the review that began this round of fixes.
