# Chaos waited for a spare that never started

**How it showed.** With `stop_after` and a late spare that has a `ready`, nothing struck, and each run failed as "the faults never began".

**Cause.** Chaos waited for every process that has a `ready`.

**Fix.** It waits only for those that are due within `startup_time`, and no later than the processes of `stop_after`. A later one keeps chaos from its own host until it is first ready. A fixed limit of 500 ms was too short: the corpus has a client that sets its cluster up after 1 s.

**Test.** `chaos::chaos_does_not_wait_for_a_spare_and_spares_it_until_it_is_ready`.

**Cost.** Digests of chaotic runs with a `ready` change. Written-out chaos has `startup_time` in place of `faults_after`, and its times count from the start of the run.

**Found by** the review that began this round of fixes.
