# A limit: far timers on CPU time, and all under `native`, don't fire while a process computes

**How it shows.** A job allows itself 11 s of CPU time by `ITIMER_PROF`, and computes for far longer. Linux and `execution: counted` kill it. It passes under `native`, and by default unless its work has its host counted.

**Cause.** Native work takes no simulated time, since nothing measures it alike on every machine.

**What was tried.** [A timer that is due within 10 s](near-cpu-timer-silent.md) now has its host counted. Doing so for every timer would make all that runs under a generous `ulimit -t` two or three times dearer, by the figures there, and move its times. That was not built.

**Script.** `tests/limits/cpu-timers-are-silent`.

**Found by:** an independent review of the stated limits.
