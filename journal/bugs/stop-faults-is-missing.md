# A workload could not stop the faults

**How it showed.** A workload asked for a quiet period behind the usual guard. `$ANTITHESIS_STOP_FAULTS` was unset, so a correct Redis was blamed in 17 of 20 runs.

**Found by** a trial as a new user.

**Cause.** The variable was not known.

**Fix.** Hosts whose assertions are heard get it. It names a script whose interpreter is the order command, so it needs no shell, and the host builds the order `quiet` itself. Giving those hosts `may_order` was passed over: every host would then keep a journal for a crash that may be ordered, and `shrink` could leave no host out.

**Test.** `antithesis.rs`: `a_workload_can_stop_all_faults_for_some_seconds`.

**Cost.** A listed partition in such a scenario is made of firewalls, so that it can be healed.
