# A process was blamed for waiting on a step that a fault had halted

**How it showed.** It missed a `deadline`, or "never started", because of a power cut during the step before it.

**Cause.** Only a process that was due and not waiting was recorded as held down.

**Fix.** The supervisor records each state of a service with its reason (`kernel/src/supervisor/state.rs`), and the verdict adds up those intervals (`runner/src/service.rs`). A start is excused from a deadline only by as much time as faults cost it and what it comes after, on any host.

**Test.** `services::a_waiter_is_not_blamed_for_the_time_that_a_fault_cost_what_it_waits_for`.

**Cost.** The supervisor's records in the trace are new, so digests change.

**Found by** the review that began this round of fixes.
