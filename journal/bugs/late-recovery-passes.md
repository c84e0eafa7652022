# A late recovery passed its `recovery_time`

**How it showed.** A start that took 600 s passed a limit of 5 s (K16, K67).

**Cause.** The time taken was forgotten once the sign came.

**Fix.** The supervisor records each state of a service with its reason (`kernel/src/supervisor/state.rs`), and the verdict adds up those intervals (`runner/src/service.rs`). A `recovery_time` that the scenario sets holds for each recovery. So does the default, but a server may rightly wait out a long partition, so that grows by twice the time until the run's last fault was over.

**Test.** `services::a_recovery_time_holds_for_a_start_that_gets_ready_in_the_end`, `services::the_default_recovery_time_holds_once_nothing_is_wrong`. Two tests of `lifecycle.rs` expected a late start to pass with the default. They now expect that to fail, and a start within its time to pass.

**Cost.** The supervisor's records in the trace are new, so digests change. A server that takes over a minute longer to recover than twice its first start needs a `recovery_time`.

**Found by** the review that began this round of fixes.
