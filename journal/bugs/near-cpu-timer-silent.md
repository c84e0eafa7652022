# Profiling timers and a low `RLIMIT_CPU` didn't fire by default

**Found by:** an independent review of the stated limits.

**How it showed.** A job allowed itself 1 ms of CPU time by `ITIMER_PROF`, computed for far longer, and passed. Profilers got no samples.

**Cause.** Native work takes no CPU time, and only a long computation had a host counted.

**Fix.** Under `execution: auto`, a call that sets a timer with a signal on a CPU clock, or `RLIMIT_CPU`, has its host counted if that is due within 10 s of CPU time. The point is a call, so it needs no metering.
The bound is fixed: one that followed the stop time would give a shortened run another past. [Later timers](cpu-timers-are-silent.md) have since come to count too.

**Test.** `tests/tests/cpu_timers.rs`. The programs below all passed. All but the asyncio and Java examples were also replayed with four workers, packed, disturbed and in lockstep, with one digest each. The Go run kept its digest from snapshots before and after the timer. So did 60 seeds of `random_threads.c` under `auto`, disturbed, packed and with one host alone, in 50 of which a timer had a host counted.

**Cost.** CPU seconds, from one run each on a loaded machine. Each process of an example ran under `ulimit -t 10`. Under `ulimit -t 3600` no host was counted.

| | before | now |
|---|---|---|
| Go with `pprof`, three hosts | 0.8 | 1.8 |
| Python with `setitimer` | 0.4 | 0.8 |
| Redis | 0.5 | 1.2 |
| nginx | 2.3 | 4.1 |
| etcd | 2.9 | 7.6 |
| PostgreSQL | 4.1 | 7.4 |
| asyncio | 1.2 | 3.1 |
| Node.js | 7.4 | 11.8 |
| Java | 22 | 43 |
