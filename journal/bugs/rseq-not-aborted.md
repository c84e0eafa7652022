# A switch at `rdtsc` or a fence left a restartable sequence running

**How it showed.** A correct per-CPU counter lost most of its updates.

**Cause.** [The same](parked-rseq-continues.md), and a fence's trap was [outside the sequence](fence-stops-unwinding.md).

**Fix.** Those two fixes. A spinner's turn ends at every emulated instruction, so a sequence with `rdtsc` would then never finish. Inside a sequence, only one such instruction in 61 may end the turn.

**Test.** `no_thread_goes_on_inside_a_restartable_sequence_after_another_has_run` in `spins.rs`.

**Cost.** One or two reads of the guest's memory for each emulated instruction.

**Found by** the review that began this round of fixes.
