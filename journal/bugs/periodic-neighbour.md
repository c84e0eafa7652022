# A neighbour that keeps step with the kernel's tick gives a second digest

**Open.** [Its script](../../tests/known_bugs/second-digest/periodic-neighbour/run.sh) shows it.

**How it shows.** A job of 1.04 times the limit of `execution: auto` has its host counted. On a core that it shares with a process that is busy for 0.8 ms around each tick, it stayed native in five runs of six.
A job of 1.8 times the limit, with calls between its parts, parted too. A neighbour that drifts (25 runs) and a loaded machine (90 runs) gave one digest.

**Cause.** The watchdog's ticks are taken for [an upper bound of the work](../automatic-counting.md). With `CONFIG_TICK_CPU_ACCOUNTING`, which is common, `ITIMER_VIRTUAL` charges only the process that has the core at the kernel's tick.
So a process can run for any time with no tick at all.

**Considered, and not built.**

- *Reading the exact CPU clock at each tick.* That misses what follows the last tick, which here is the whole job. Timers on that clock also fire only at ticks.
- *Reading a clock where a stretch ends.* The shim has neither `rdtsc` nor a vDSO, so each call that moves data would cost a real call.
- *Comparing the exact CPU clock with the ticked one afterwards,* and beginning again metered if 50 ms went unseen. Every process would need that at its exit and at the run's end, and a pack doesn't know whose time it was.
- *A timer of 16 ms of real time in each process,* as `--disturb` has, with the exact clock read at both kinds of tick. That bounds a stretch with no call. But it wakes each sleeping host once more for each sleep,
  up to 62,000 times a second for a thousand hosts that aren't packed. That cost is an estimate.

The likely fix is that timer in each worker, which signals only the process whose turn it is.

**Found by:** an independent test of `execution: auto`, which ran one seed beside different neighbours.
