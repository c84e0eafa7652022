# A real disk's error was reported as a failed run

One `EIO` while a run was judged gave exit status 1.

**Cause.** Every error in reading the trace's blocks was called damage.

**Fix.** An error of the system is now an I/O error, with status 4. Only bad or missing bytes are damage. An `EIO` while an input was read gave
status 2, as for the user's mistake, and now gives 4 too.

**Test.** `an_error_of_the_real_disk_while_a_run_is_judged_is_no_failure_of_the_run` and the one after it, in `tests/tests/sweep.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
