# A server that answered no read passed the night

**How it showed.** In 1 run of 100, chaos let no read succeed, so `known add` listed ``check `register` could not be decided``. A later build answered no read at all.
Its hunt exited with 0, and called the known stale read `fixed, or at least rarer`.

**Cause.** A doubt was excused like any failure, even if the check had then judged no run.

**Fix.** A check that no run has decided is an assertion that is not met. That is new unless it is listed by name.

**Test.** `a_check_that_is_known_to_be_undecided_at_times_must_be_decided_by_some_run` in `known.rs`.

**Found by** an independent test of nightly hunts.
