# A neighbour that keeps step with the kernel's tick gives a second digest

**Fixed for up to 64 hosts, and open for more.** [Its script](../../tests/known_bugs/second-digest/periodic-neighbour/run.sh) shows it.

**How it shows.** A job of 1.04 times the limit of `execution: auto` has its host counted. On a core that it shares with a process that is busy for 0.8 ms around each tick, it stayed native in five runs of six.
A job of 1.8 times the limit, with calls between its parts, parted too. A neighbour that drifts (25 runs) and a loaded machine (90 runs) gave one digest.

**Cause.** The watchdog's ticks are taken for [an upper bound of the work](../automatic-counting.md). With `CONFIG_TICK_CPU_ACCOUNTING`, which is common, `ITIMER_VIRTUAL` charges only the process that has the core at the kernel's tick.
So a process can run for any time with no tick at all.

**Fix.** Each tick compares the exact CPU clock with the charged one, and counts the ticks that were missed. A timer of 32 ms of real time makes sure that a tick comes, and stops when it finds its process asleep (`shim/src/missed_ticks.rs`).

**Why not for all.** That timer wakes a host once more for each sleep. With it a Driftnet of 650 hosts on one worker took 3.8 s of CPU time in place of 2.5, in one run of each at once on an overloaded machine. So larger worlds go without the timer.

**Test.** `a_job_is_counted_beside_a_neighbour_that_keeps_step_with_the_tick` in `automatic.rs`.

**Considered, and not built.**

- *Only reading the exact CPU clock at each tick.* That misses what follows the last tick, which here is the whole job. Timers on that clock also fire only at ticks.
- *Reading a clock where a stretch ends.* The shim has neither `rdtsc` nor a vDSO, so each call that moves data would cost a real call.
- *Comparing the exact CPU clock with the ticked one afterwards,* and beginning again metered if 50 ms went unseen. Every process would need that at its exit and at the run's end, and a pack doesn't know whose time it was.

The likely fix for large worlds is one timer for each worker, which signals only the process whose turn it is. Hosts hand the turn on by themselves, so the worker would first have to be told which that is.

**Found by:** an independent test of `execution: auto`, which ran one seed beside different neighbours.
