# A hunt skipped a fault whose line came early

**How it showed.** Under chaos, a fault with `on_output` and `nth: 1` never struck if the line came before all were ready.

**Cause.** Chaos waited for readiness by setting `faults_after`, which moves the scenario's own faults too.

**Fix.** Chaos waits at a barrier of its own, which `startup_time` describes, and leaves the origin of faults alone. If a `faults_after` of the user's own comes after the `nth` line or call, the trace says so and the run fails.

**Test.** `chaos::chaos_neither_moves_nor_drops_a_listed_fault`. Also `lifecycle::a_listed_fault_that_the_wait_for_readiness_rules_out_fails_the_run`.

**Cost.** Digests of chaotic runs with a `ready` change. Written-out chaos has `startup_time` in place of `faults_after`, and its times count from the start of the run.

**Found by** the review that began this round of fixes.
