# Threads that handed over by spinning got ever slower

**How it showed.** 300 hand-overs through one shared word took ten simulated hours, native or counted.

**Cause.** A thread that was caught in the same cycle, with no call between, counted as still in one wait, though it had left the loop and come back.

**Fix.** Its writable memory is hashed when it is retried and when it is caught again (`kernel/src/run/spin.rs`). The hash is a sum over words, so the difference depends only on what changed. A difference that the thread hasn't made before begins the wait anew. A loop that takes and drops a lock soon runs out of new ones.

**Test.** `nor_are_those_whose_progress_shows_only_in_memory` in `spins.rs`.

**Cost.** Two hashes, a few milliseconds for a small program, when a thread is parked again in a known cycle. Large processes are hashed less often. Digests of such runs change.

**Not done.** Stepping the thread at its retry would let a breakpoint change the run. Watching the words that the loop reads would never let two threads that share a lock back off.

**Found by** the review that began this round of fixes.
