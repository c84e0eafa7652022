# With 400,000 traces the elected keeper kept losing its seat

**Found by** a trial of a fleet with forged ledgers.

**How it showed.** With no fault and no load, each elected keeper lost its seat after 10 to 30 s. With a thousand small stores it took 1.3 GB.

**Cause.** Five times a second the audit held every blob against its rules, under one lock. That stopped both threads that also answered the other keepers and etcd. And the audit, the dispatcher and the census of inputs each read every store's facts, all at once, with a thread for each.

**Fix.** Each duty has threads of its own, and does work only for what has changed. [The design and its figures](../large-ledgers.md) have their own entry.

**Test.** `a_duty_that_takes_all_the_threads_that_it_can_get_does_not_unseat_its_keeper` in `tests/tests/keepers/election.rs`, `tests/tests/shelves/many_sweeps.rs`, and `crates/fleet/src/audit/tests/summaries.rs`.
