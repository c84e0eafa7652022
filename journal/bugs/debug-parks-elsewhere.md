# `debug` parked a spin at another place than the run had

**How it showed.** It showed other output than the stored run.

**Cause.** A loop that branches past a patched call runs through the start of its trampoline, but not under a debugger. The place to park is chosen by a hash that covers `rip`.

**Fix.** The watchdog works out where each copied instruction came from, and hashes and parks with those addresses (`cycle::original_places`).

**Test.** `a_spin_that_branches_past_a_call_is_parked_where_it_was_in_the_run` in `debug.rs`.

**Cost.** Nothing, but for the digests of such runs.

**Found by** the review that began this round of fixes.
