# A daemon was blamed for time in which a disk fault kept it down

**How it showed.** It failed as "never ready again" after running for a second.

**Cause.** The verdict guessed from ends and faults whether a start went on.

**Fix.** The supervisor records each state of a service with its reason (`kernel/src/supervisor/state.rs`), and the verdict adds up those intervals (`runner/src/service.rs`).

**Test.** `services::a_daemon_that_the_disk_keeps_down_is_not_blamed_for_that_time`. Also `services::states_and_verdicts_agree_with_a_model`.

**Cost.** The supervisor's records in the trace are new, so digests change.

**Found by** the review that began this round of fixes.
