# A second search in a store makes no run

**How it shows.** `hunt --seed 0 --runs 40`, in a store with 40 runs of `--seed 1`, exits with 0 at once.

**Cause.** All the store's runs were charged to each search.

**Fix.** Only the runs that a search could choose count towards its budget. The others still count towards its status.

**Test.** `another_searchs_runs_use_up_no_budget` in `owed_runs.rs`.

**Cost.** None.

**Found by:** an independent test of hunts.
