# `stop_after` stopped a run in a server's start

**How it showed.** A fault restarted a server just before the clients ended. It computes for a second at each start, so the run stopped with `UnfinishedComputation`, and no longer run could help.

**Cause.** An early end was judged like the stop time, though time was left.

**Fix.** A host in a long computation holds the barrier of `stop_after`, and releases it afterwards. One that becomes long after the end has been decided [stops the run](stop-after-outruns-hold.md). Asking all hosts before each end would have covered that too, but would have moved every early end by two latencies.

**Test.** `an_early_end_waits_for_a_computation` in `past_work.rs`.

**Cost.** Such a run lasts until the computation ends, and an endless one until `cpu_budget` or the stop time.

**Found by:** an independent test with real programs.
