# A hunt on a fleet never ended beside a looping seed

**Found by:** an independent test of the fleet.

**How it showed.** With `--core-time 5s` it said "0.1 of 5 core-s" while the workers used many times that.

**Cause.** A fleet's run was charged only by its result.

**Fix.** A worker [reads each job's processor time](hunt-charged-others-cpu.md), that of checkers' own children included, and tells the dispatcher. A hunt whose slow jobs exceed what it has left withdraws its order, names the seeds and exits with 4. Wall time would have let a stalled worker end a sound hunt.

**Test.** `a_seed_that_spins_on_a_worker_uses_up_the_core_time_and_stays_owed` in `tests/tests/workers/hunts.rs`.

**Cost.** A worker reads its processes' clocks once a second at most. Calls and answers have a new field, with a default.
