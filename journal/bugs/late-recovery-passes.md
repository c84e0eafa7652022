# A late recovery passed its `recovery_time`

**How it showed.** A start that took 600 s passed a limit of 5 s (K16, K67).

**Cause.** The time taken was forgotten once the sign came.

**Fix.** The supervisor records each state of a service with its reason (`kernel/src/supervisor/state.rs`), and the verdict adds up those intervals (`runner/src/service.rs`). A `recovery_time` that the scenario sets holds for each recovery. The default is no promise of the user's, and a server may rightly wait out a long partition, so that still only tells a hang from a start that was cut short.

**Test.** `services::a_recovery_time_holds_for_a_start_that_gets_ready_in_the_end`.

**Cost.** The supervisor's records in the trace are new, so digests change.
