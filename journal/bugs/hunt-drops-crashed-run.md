# A hunt drops a costly run, crash and all

**How it shows.** A process crashes at the start of a run, and its parent then retries for so long that the hunt's core time ends. The hunt names no seed, and exits with 0.

**Cause.** As for [a seed that hangs](hunt-passes-hung-seed.md).

**Fix.** The same. The hunt exits with 4 and names the seed. The part that was simulated is not judged, since only a whole run is a result.

**Test.** `once_a_bad_seed_has_begun_no_hunt_passes_wherever_it_is_killed_and_whatever_its_budget` in `owed_runs.rs`.

**Cost.** See [the runs that a hunt owes](../owed-runs.md).

**Found by:** an independent test of corner cases.
