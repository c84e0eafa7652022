# A run's `cpu_s` left out the guests of its controls

**How it showed.** A branch with a polling daemon used 1.44 s of CPU time, and its `stats.json` said 0.08 s. One with no poller said half. `hunt --core-time` adds those up, so a hunt ran far past its budget.

**Cause.** Only the guests of the last simulation were counted: not those of controls, of a run that began again, or of a [branch's seed](branch-changes-past.md).

**Fix.** All simulations that come to their end are counted. So is [a packed one that is given up](given-up-costs-nothing.md).

**Test.** `the_cpu_time_of_a_run_includes_its_controls` in `polling.rs`.

**Cost.** None. A hunt with such runs makes fewer of them in its budget.

**Found by:** not recorded.
