# Paths that horizons choose

**The problem.** A host may not be able to tell where its horizons were. But a horizon decides whether a call takes a fast path, and [two](bugs/clock-read-forgets-recurrence.md) [of those](bugs/remembered-poll-misses-ring.md) had other effects than their slow paths. The random tester missed both: its hosts run for 4 ms, and a long computation takes 250.

**The review.** These are all the uses of `quiet_until`, which is the only way in which a horizon reaches a call.

| pair | what differed | now |
|---|---|---|
| a read of the clock, in place or by the main loop | the proof of recurrence, churn's headway, a container's count of stores | one function for both; a read that has stored into a new chunk takes the slow path |
| a remembered poll, or its handler | a ring's indices | not remembered |
| an attempt at once, or after a pause | one step and one disturbance more, of which only a change counts | as before |
| counted work that is paid at once, or waited for | nothing was found | as before |

To have the horizon choose no path at all would need the read to happen before any event within its cost. That changes every digest, and was not built.

**The oracle** is `tests/src/spinners.rs`.

| tried | |
|---|---|
| A smaller limit of work | Not built. It would be a key of the world that only tests use. A timer on CPU time has an `auto` host counted in the same way, at once. |
| The true limit under `--disturb` | 33 s for a seed, against 3.4 s in lockstep. So one seed in eight goes that way, undisturbed. |
| Rounds of 8 ms | *A wrong guess:* more reads would meet more horizons. They did, but the proof was back two rounds later, and 0.11.0 had one digest in all 36 seeds that had no ring. |
| **Rounds of 100 ms, with bursts of reads** | A lost proof is then still missing when the run is to end. Of 72 seeds, 0.11.0 had a second digest in 2, and missed the ring in 15. |
