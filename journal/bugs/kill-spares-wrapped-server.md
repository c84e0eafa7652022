# A kill spared a server behind a script

**How it showed.** With no `exec` in the start script, the server ran on through the outage, and a bug in its recovery was missed.

**Cause.** Only leaders got the signal, and the rest were killed only before the next start.

**Fix.** A fault's `SIGKILL` goes to the whole family. A script that dies of a request to end passes it on. See [the design](../one-life-cycle.md).

**Test.** `a_server_has_the_same_life_in_every_shape` in `tests/tests/shapes.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
