# A worker that started beside a large program stayed small

**How it showed.** It refused for the rest of its life every sweep that its idle machine could run.

**Cause.** Its room was measured once, and the keepers kept its first profile.

**Fix.** A worker measures again before a call, at most once a second, and takes up any memory and process ids that have come free. The keepers take its memory from each call.

**Test.** `a_worker_leaves_large_runs_to_others_until_it_has_the_memory` in `workers/team.rs`.

**Cost.** None that was measured.

**What is left.** The room only grows. A later neighbour is found out as before, when a run lacks memory.

**Found by** an independent test of the fleet.
