# A control that ran out of real time gave a slow machine another digest

**How it showed.** A script starts a job of 15 × 10⁹ instructions in the background, which a full disk keeps from running. The control without faults runs it, in about 0.6 s. With a `cpu_budget` near that, the same scenario and seed
had two digests, by how busy the machine was.

**Cause.** A control that exhausted `cpu_budget` [was made again metered](control-error-unnamed.md), and the second one's answer counted. But real time had decided which of the two was asked. Natively the job is over at once. Metered, it is charged
for, outlives its script, and makes that a launcher, so the run began again with another plan.

**Fix.** No control stands in for another. One that stalls ends the attempt with exit status 4, as the run itself would, and the error says that it was in a control. So real time again decides only whether there is a result.

**Not chosen.** Metering every control from the start. Those of wrappers and of old ready lines must be the run itself up to their one change, and a translated thread is parked at other places than a native one.
And a scenario whose control without faults stalls has no result without faults either.

**Test.** `a_control_that_runs_out_of_real_time_gives_no_other_answer` in `polling.rs`.

**Cost.** Such a seed has no result until `cpu_budget` is raised, or the host is counted.

**Found by:** not recorded.
