# An error in the control of naps looked like the run's own

**How it showed.** A daemon computes for ever once its job is done. The run never got that far, and failed for another reason. [Its control](daemon-job-slowed.md) did, and the error named a time
at which the run itself was still polling.

**Cause.** This control alone didn't go through `blame_control`.

**Fix.** The error says that it was in a control. And that loop no longer costs the seed its result: the control of naps is [metered](slowed-job-passes.md).
There work is charged for once the watchdog would have given up, so the clock moves on.

**Tried.** Charging for all beyond a quarter of a second between two calls. A program that computes for a second then missed its deadline in the control.
Making any other control again, metered, once it has exhausted `cpu_budget`. That [gave one seed two digests](stalled-control-two-digests.md).

**Test.** `a_loop_that_only_the_control_meets_costs_no_result`, `a_control_that_runs_out_of_real_time_gives_no_other_answer` and `long_work_takes_no_time_in_the_control` in `polling.rs`.

**Cost.** Such a loop takes up to a real second for each simulated one, until the stop time.

**Found by:** not recorded.
