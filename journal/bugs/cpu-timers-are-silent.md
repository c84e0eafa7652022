# Far timers on CPU time didn't fire while a process computed

**How it showed.** A job allowed itself 11 s of CPU time by `ITIMER_PROF`, and computed for far longer. Linux and `execution: counted` kill it, and by default it passed. So did one whose watchdog slept on the process's CPU clock.

**Found by:** an independent review of the stated limits.

**Cause.** Native work takes no simulated time, and only [a timer that was due within 10 s](near-cpu-timer-silent.md) had its host counted.

**Fix.** Every timer, sleep or limit on CPU time has its host counted. The execution that decides is that of the process whose time is watched, and not the caller's.
To count only for a timer that can fire before the stop time would spare a generous `ulimit -t`. But a run that is shortened to its failure would then have another past, and could pass.

Under `execution: native` the run at first only warned, and passed. Now that service becomes `auto` at the timer, and so is counted from there. Its polls stay slowed, and its host's other `native` services stay native.
A named stop was the other choice, but the call that sets the timer is a point that every machine agrees on, so the timer can simply fire.

**Test.** `a_far_timer_fires_too`, `a_native_neighbour_without_a_timer_stays_native` and `each_kind_fires_and_the_run_replays` in `cpu_timers.rs`.

**Cost.** A host under `ulimit -t 3600` is now two or three times dearer, by the figures of that entry, and no setting spares that.
