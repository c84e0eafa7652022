# A large `ulimit -f` was reported as a lack of memory

**How it showed.** Under a hard limit of 16 GiB, a run said that a guest was "killed from outside, or for lack of memory".

**Cause.** That limit is enough for the engine's files, but not for a guest's sparse store, and `SIGXFSZ` had no message of its own.

**Fix.** The message names the limit.

**Test.** `so_does_a_run_whose_guests_meet_that_limit` in `tests/tests/views.rs`.

**Cost.** Nothing.

**Found by** an independent test of assumptions about the machine.
