# `trace scenario` wrote a failed run as one that passes

**How it showed.** A run failed since a listed fault could not strike. The scenario that was written from it passed, in one case with another digest, and `shrink` blamed other files.

**Cause.** Both keep only the faults that struck.

**Fix.** With that failure they keep all listed faults, and leave the chaos as it is. `trace scenario` says so.

**Test.** `lifecycle::a_fault_that_could_not_strike_is_not_lost_when_the_run_is_written_out_or_shrunk`.

**Cost.** Such a run's chaos is not written out until its scenario is mended.

**Found by** an independent tester of the clients, with random scenarios.
