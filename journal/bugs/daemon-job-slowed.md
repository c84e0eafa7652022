# Open: a daemon's job is taken for a wait

**How it shows.** A daemon does a job of 20,000 parts, and polls between them without reading the clock. It [naps](busy-poller-freezes.md), and needs half an hour of simulated time in place of half a second. The summary says that it was spinning.

**Cause.** Its rounds are those of an interpreted relay that waits: the same calls, registers and frames, and memory that changes. Telling them apart is asking whether the loop will end.

**Tried.** Comparing the calls' data [rescued searches](search-taken-for-wait.md). Two other rules fail on paper. If only memory that comes back earned a nap, no interpreter would nap, since each keeps counters. If a daemon didn't nap between a request and its answer, a relay that ignores one packet would freeze its run again.

**Why naps stay.** Without them the common case, a relay that polls, has no result at all. With them the rare one runs as on a very slow machine, and `execution: counted` cures it.

**Script.** `tests/known_bugs/verdicts/daemon-job-slowed`.
