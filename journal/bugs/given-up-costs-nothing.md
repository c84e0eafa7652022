# `cpu_s` left out a packed attempt that was given up

**How it showed.** A packed attempt spun for 2 s, and the run began again unpacked. Its `stats.json` said 0.09 s, and a sweep's record 0.03 s. `hunt --core-time` adds those up.

**Cause.** The guests' time came with a simulation's summary, which one that is given up doesn't have. A worker begins again by itself, and forgot the first attempt altogether.

**Fix.** A run counts all the children that it has reaped, which includes its checkers. A worker adds how long the packed attempt took, as it does for any attempt without a result.

**Test.** `the_cpu_time_of_a_run_includes_an_attempt_that_was_given_up` in `packing.rs`.

**Cost.** A hunt with such runs, or with costly checkers, makes fewer runs in its budget.

**Found by:** not recorded.
