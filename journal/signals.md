# Signals, kills and futexes, with handlers that are run again

**Problem.** A handler that blocks is run again from the top, and has no stack on which to be interrupted. Linux's rules assume one.
[Blocked calls](blocked-calls.md) has what changed later: a call keeps what it read, and a stop interrupts it.

**Signals are claimed.** A blocked call must fail with `EINTR` only if a handler then runs. Between the two, another thread may
get a turn and take the process's signal. So the thread takes the signal off the queue as it decides, and keeps it for its
return. Ignored signals and stops are dealt with on the way, so they don't restart a call or move its deadline. Only *alerted*
threads look at all, which leaves the common path one comparison.

**A kill is an errand.** Ending a process must write its memory (robust mutexes, joins), which needs its address space, while
the sender may be another process or a timer. The sender only freezes the threads and leaves one of them the job. A host's
crash is the exception: it must close every socket before the stack can send, so it is done at once, and writes no memory.

**Futex waiters stay queued between attempts**, and whoever removes one leaves it its result. Two threads handing over 2 million
times cost 0.94 µs each on a loaded machine, traced. `perf` put about a seventh of that in the futex code, and a fifth in saving and
loading vector registers, so the one ordered map was kept.

**What was wrong.**

- We started programs as session leaders, as a service manager does. Go's `TestTerminalSignal` then opened a terminal, which
  became its own, and its child's `TIOCSCTTY` failed. Programs now lead neither a session nor a group, as under a script.
- The real `fork` happens after the handler has returned, so the child saw the id that `CLONE_PARENT_SETTID` writes for the
  parent. A conformance guest found it.
- Backtraces first searched the stack for return addresses, which can show frames that have returned. They now follow `.eh_frame`.
