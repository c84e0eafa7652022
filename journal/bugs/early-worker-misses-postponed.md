# A worker that came during an election got no postponed seed

**Found by:** a review of the fleet's code.

**How it showed.** In the dispatcher's model, a detached sweep's postponed seed stayed so beside a new, fit worker.

**Cause.** A new dispatcher dated each postponement from when it read it, so workers that called before that seemed old.

**Fix.** A postponement of unknown age is lifted by any worker that hasn't tried the seed.

**Test.** `a_worker_that_comes_during_an_election_gets_the_postponed_runs` in `crates/sweep/src/tests/dispatch/recovery.rs`.

**Cost.** In a fleet of over 16 unfit workers, such a seed is tried again after each election.
