# A hunt passes over a seed that hangs

**How it shows.** One seed loops for ever. The hunt spends its core time on it, drops it, says "0 found" and exits with 0. Its JUnit file says that every run has a result.

**Cause.** A folder's ledger had no word of a run until it ended, and the tally took a run with no record for one that was never made.

**Fix.** A hunt commits each run that it chooses before that run begins. A chosen run with no result is pending, which is no pass: the hunt names its seed, exits with 4, and takes it up first when it is resumed.

**Test.** `a_seed_that_is_dropped_is_named_and_owed_until_it_has_a_result`, and `once_a_bad_seed_has_begun_no_hunt_passes_wherever_it_is_killed_and_whatever_its_budget` in `owed_runs.rs`.

**Cost.** See [the runs that a hunt owes](../owed-runs.md).

**Found by:** an independent test of hunts.
