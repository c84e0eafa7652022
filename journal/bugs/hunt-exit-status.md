# A hunt exited with 0 after failures, and with 1 after none

With `--until`, runs that failed in other ways left the status at 0. An unsupported syscall gave 1, which says that the programs failed. This is K73.

**Cause.** The status followed the count of what was looked for.

**Fix.** Any failed run gives 1, as it already did with `--like`. If the only runs that didn't pass were stopped by a named error, the status is 3.

**Test.** `it_ends_at_the_failure_that_is_asked_for_or_with_its_budget` in `tests/tests/hunt.rs`.
`a_hunt_that_only_meets_a_named_error_says_so_by_its_status` in `tests/tests/hunt.rs`.

**Cost.** A script that wants to know whether `--until` matched must read the count before `found`, or `results --json`.

**Found by** the review that began this round of fixes (K73).
