# A run passed while a daemon was still computing

**How it showed.** A daemon hashed 1.2 GB and then failed an assertion, with a `stop_time` of 2 s. `77cac5d` failed it. With `execution: auto` the host was counted, the run ended before the job did, and it passed.

**Cause.** Only a computation of `cpu_budget`, two simulated minutes, stopped the run. Any shorter run ended first.

**Fix.** At the end each host names a thread that has computed for 250 ms, or whose computation had the host counted. If nothing else has failed, the run stops with `UnfinishedComputation`.

**Cost.** A daemon that computes for ever can't be told from such a job, and needs `execution: counted`, as it did in `77cac5d`. So does a poller that computes for over 50 µs a round, which didn't.
A job that sleeps or moves new data several times a second is taken for a server's ordinary work. The run may end in the middle of it, as it would on a real machine of that speed.

**Test.** `a_run_does_not_pass_in_the_middle_of_a_computation` in `automatic.rs`, and `a_poller_whose_rounds_are_long_is_counted` in `polling.rs`.

**Found by:** an independent test of `execution: auto`, which compared verdicts with those of `77cac5d`.
