# A closed pipe turns a failure into exit status 0

**How it shows.** `sweep --junit - | head` exits with 0 though every seed has failed. So does `results | head` for a lost seed.

**Cause.** A broken pipe became an error whose status was 0, and `?` carried it past the verdict.

**Fix.** No error has the status 0. The one function that buffers output ends the writing at a closed pipe, and the command goes on.

**Test.** `a_reader_that_has_gone_changes_no_exit_status` in `owed_runs.rs`.

**Cost.** None.

**Found by:** an independent test of hunts.
