# A grep of the log was taken for the server

**How it showed.** A script's `grep Ready log log.1` exited with 2, and failed the run.

**Cause.** The first process to print the sign was judged as the server.

**Fix.** No filter is.

**Test.** `entry_points::a_filter_that_repeats_the_sign_is_not_the_server`.

**Cost.** None.

**Found by:** an independent test of verdicts.
