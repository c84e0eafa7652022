# A hunt never recovers from a machine that was too small

**How it shows.** After one start with too few process ids, the same hunt exits with 4 on any machine.

**Cause.** A hunt forgave less than a sweep does, and took the store's old losses for losses in a row.

**Fix.** Both forgive by one function, and only this command's losses end a hunt.

**Test.** `a_hunt_in_which_no_run_could_be_made_goes_on_once_they_can` in `owed_runs.rs`.

**Cost.** None.

**Found by:** an independent test of hunts.
