# A resumed hunt skips the runs that workers were still making

**How it shows.** A hunt on a fleet is interrupted, and resumed at once. A failing seed stays waiting, and the hunt exits with 0 after trying seeds beyond `--runs`.

**Cause.** A proposed run was left out if it had any record, though the guide had never been shown it.

**Fix.** The submitter remembers which runs it has shown or taken up. Any other that is proposed is reviewed at once, and the earlier order's runs are taken up at the start.

**Test.** `a_seed_that_came_to_wait_meanwhile_is_seen_through_whatever_the_budget` in `workers/hunts.rs`. It does not force the race, which the order's runs being owed from the start removes.

**Cost.** See [the runs that a hunt owes](../owed-runs.md).

**Found by:** an independent test of the fleet.
