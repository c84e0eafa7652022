# gdb shows a stale stack for a crash in the last instant of a `stop_after`

**How it shows.** A poller fails an assertion while it catches up. gdb reports the `SIGABRT` in `poll`. The run's own summary has the right stack.

**Cause.** The debugger reaches a signal by setting the horizon to its time. Under `stop_after` the free calls take no time, so that stops the host before the first of them.

**Fix.** None has been tried. The host would have to halt at the delivery itself.

**Test.** `tests/known_bugs/debugging/stale-stack-in-last-instant`.

**Found by** an independent tester.
