# The script for CI bundled a stopped run in place of the failure

**Found by:** an independent test of hunts.

**How it showed.** With `--keep-going`, seed 2 was stopped and seed 9 failed. `failure.bundle` was seed 2's.

**Cause.** The script took the first run that hadn't passed.

**Fix.** It takes failed runs first, then stopped ones, then undecided ones. So does the manual's recipe, which now also names the digest, since a seed's branches share its number.

**Test.** `the_failure_is_bundled_and_each_case_replays_without_the_store` in `tests/tests/ci_script.rs`.

**Cost.** None.
