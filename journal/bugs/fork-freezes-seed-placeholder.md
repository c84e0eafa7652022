# A fork gave every seed the same `{seed}`

**How it showed.** A workload with `--seed {seed}` that started after the fork made the same operations in all runs, and a forked hunt passed with no word. So did `{pick}`.

**Cause.** Placeholders were filled from the fork's seed, wherever they stood.

**Fix.** If only the commands of later processes have the placeholder, it is each seed's own. Otherwise the notice names it. See [what a fork freezes](../what-a-fork-freezes.md).

**Test.** `forks::a_workload_that_waits_for_the_fork_has_each_seeds_own_seed_and_all_share_one_snapshot`, `no_fork_is_advised_that_would_freeze_the_seed`, and the scenario's `forks.rs`.

**Cost.** `--fork-at TIME` may make one more run, until readiness. A store of such a sweep has another fork than 0.11.0 gave it.

**Found by** an independent test of hunts.
