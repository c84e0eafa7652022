# A resumed hunt forgot the runs that were set aside

The same command exited with 4, and then with 0.

**Cause.** A resumed hunt was shown only the runs that have a result.

**Fix.** It is shown all that need nothing more, and its status comes from the store's final records. A hunt that has found nothing also sees through
any run that has had a failed attempt, before it stops.

**Test.** `a_hunt_in_which_a_run_gave_no_result_does_not_pass` in `tests/tests/hunt.rs`.

**Cost.** A hunt may go on past its budget for two more tries of the runs that are under way.

**Found by** the review that began this round of fixes.
