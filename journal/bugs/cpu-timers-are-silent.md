# A limit: profiling timers and `RLIMIT_CPU` don't fire while a native process computes

**How it shows.** A job allows itself 1 ms of CPU time by `ITIMER_PROF`, and computes for far longer. Linux and `execution: counted` kill it. It passes under `native`, and by default unless it works so long that its host is counted.

**Cause.** Native work takes no simulated time, since nothing measures it alike on every machine.

**What was tried.** Nothing. A host could be counted from the moment that it sets such a timer or limit. That would make every profiled program up to three times dearer, and could stop it with `UnfinishedComputation`, so it needs a trial on real servers first.

**Script.** `tests/limits/cpu-timers-are-silent`.

**Found by:** an independent review of the stated limits.
