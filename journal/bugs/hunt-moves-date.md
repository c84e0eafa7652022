# A hunt put off the jump that sets the date

**How it showed.** Under chaos, a `clock_jump` at 0 came only after readiness, so a server that needs today's date failed every run.

**Cause.** Chaos waited for readiness by setting `faults_after`, which moves the scenario's own faults too.

**Fix.** Chaos waits at a barrier of its own, which `startup_time` describes, and leaves the origin of faults alone.

**Test.** `chaos::chaos_neither_moves_nor_drops_a_listed_fault`.

**Cost.** Digests of chaotic runs with a `ready` change. Written-out chaos has `startup_time` in place of `faults_after`, and its times count from the start of the run.

**Found by** the review that began this round of fixes.
