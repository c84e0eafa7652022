# Open: a daemon's job is taken for a wait

**How it shows.** A daemon does a job of 20,000 parts, and polls between them without reading the clock. It [naps](busy-poller-freezes.md), and needs half an hour of simulated time in place of half a second. The summary says that it was spinning.

**Cause.** Its rounds are those of an interpreted relay that waits: the same calls, registers and frames, and memory that changes. Telling them apart is asking whether the loop will end.

**Tried.** Comparing the calls' data [rescued searches](search-taken-for-wait.md). Two other rules fail on paper. If only memory that comes back earned a nap, no interpreter would nap, since each keeps counters. If a daemon didn't nap between a request and its answer, a relay that ignores one packet would freeze its run again.

**No rule that only watches can do both.** For its first 19,999 rounds the script's job shows the calls, registers and changes of memory that the counting relay of `polling.rs` shows: one empty poll, and one word that goes up by one. That relay must get through 40 s in under 16,000 calls, so the job needs about a hundred times its half second at best. A longest nap of 10 ms in place of 100 would by reckoning satisfy the script, but cure nothing, and make a long wait ten times dearer. What differs is whether the word reaches a branch. Finding that out means following data through a round, step by step, and a round may have millions of instructions. None of this was built.

**Why naps stay.** Without them the common case, a relay that polls, has no result at all. With them the rare one runs as on a very slow machine, and `execution: counted` cures it.

**Script.** `tests/known_bugs/verdicts/daemon-job-slowed`.
