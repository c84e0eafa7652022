# Other seeds of a written scenario were lost to chaos that it doesn't have

**How it showed.** A scenario from `trace scenario` gave no result with `--seed 2`, and passed once its `written_from` was deleted. A sweep of it simulated each seed twice.

**Cause.** Every run [tried whether the chaos gives the same digest](written-chaos-other-control.md), with the run's own seed. That is other chaos than was written out, and it drove the program past its `cpu_budget`.

**Fix.** The section counts only with the scenario's own seed, which is now part of its checksum.

**Test.** `another_seed_of_a_written_scenario_meets_none_of_its_chaos` in `chaos.rs`.

**Cost.** None.

**Found by:** not recorded.
