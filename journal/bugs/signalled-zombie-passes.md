# A server that died of `SIGPIPE` passed if nobody waited for it

**How it showed.** Behind `server & exec tail -f /dev/null`, a server died when a client hung up, and the run passed. An exit with 1 failed it.

**Cause.** Only exits made failed children, and only seven signals are crashes. `SIGPIPE` and `SIGALRM` fell between the two.

**Fix.** Any signal but those with which one process ends another makes a failed child. A writer whose stdout has lost its reader is spared, as `yes` is.

**Test.** `no_later_stop_excuses_a_child_that_nobody_has_waited_for` in `tests/tests/entry_points.rs`.

**Cost.** Not measured.

**Found by:** an independent test of services' life cycle.
