# A daemon's job was slowed, and what failed at its end was never reached

**How it showed.** A daemon did a job of 20,000 parts, polled between them without reading the clock, and aborted. Counted, it failed at 0.48 s. Otherwise it [napped](daemon-job-slowed.md), and a run of one minute passed.

**Cause.** Only a run that had failed got a control with fewer naps. Nobody knew what a round costs, so that control had a fixed number of rounds: too few for cheap ones, and too many to give every passing run costly ones.

**Fix.** Every run with such naps gets a control, in which the translator *meters* all work (`kernel/src/run/meter.rs`, `runner/src/naps.rs`). The work takes no time, so the control differs from the run in its naps,
none of which is longer than its round would take. Its bound is on work, and not on rounds. A job that ends there [runs at its true speed](daemon-job-slowed.md), and this one fails plainly at 0.48 s.
After a job of over a million rounds, a failure that only the control has is undecided. An assertion that must sometimes hold is met if it is in the control.

Since naps no longer decide a verdict, they are four times as long as they were. With its control, [the relay](busy-poller-freezes.md) at a `cpu_budget` of 4 s takes 14 s of CPU time, where it took 11.

**Not chosen.** A control with `execution: counted`: it changes the time of everything, and lets threads race. A native control with a limit of real time: the digest would depend on the machine.

**Test.** `what_fails_at_the_end_of_a_daemons_job_is_reached` in `polling.rs`.

**Cost.** A simulated minute of a polling daemon took 0.2 s in Python, and takes 8 s. With rounds of 2.4 ms it took 10 s, and takes about 40 s. The control costs each such host at most about `cpu_budget`.
[A job that works for longer](job-outlasts-budget.md) is still taken for a wait.

**Found by:** not recorded.
