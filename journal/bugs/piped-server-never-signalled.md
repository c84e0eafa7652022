# A server that read a pipe was never signalled

**How it showed.** After `tail -f /dev/null | server &`, it got `SIGKILL` in place of `SIGTERM`.

**Cause.** Later stages of a pipeline were taken to end with their input.

**Fix.** One that is left when the family has drained gets the signal, and the rest of the grace.

**Test.** `a_server_has_its_grace_and_is_judged_however_the_signal_reaches_it` in `tests/tests/starts.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the new life cycle.
