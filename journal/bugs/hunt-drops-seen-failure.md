# A hunt drops a run that has already failed

**How it shows.** The core time ends while a screened failure is made again, or while a later run of its job is made. The hunt says "0 found", and exits with 0.

**Cause.** The failure was only in the worker's memory, and [dropped runs left no record](hunt-passes-hung-seed.md).

**Fix.** A hunt's job is stored as soon as one of its runs fails. A screened run whose second making is dropped stays pending, so the hunt names it and exits with 4.

**Test.** `a_failure_is_stored_before_the_next_run_of_its_job`, and `once_a_bad_seed_has_begun_no_hunt_passes_wherever_it_is_killed_and_whatever_its_budget` in `owed_runs.rs`.

**Cost.** Under `--keep-going`, each failure ends a blob. That was not measured.

**Found by:** an independent test of hunts.
