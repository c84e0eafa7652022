# `SIGSTOP` stopped only a start script

**How it showed.** The server behind it ran on, while the service was recorded as frozen.

**Cause.** Only `SIGKILL` went to the whole service, though no script can pass `SIGSTOP` on either.

**Fix.** The rest of the service is paused while its leaders are stopped. Sending them the signal too was [wrong](sigstop-leaves-su-stopped.md).

**Test.** `sigstop_stops_the_server_behind_a_script_until_the_kill_ends` in `tests/tests/entry_points.rs`.

**Cost.** Not measured.

**Found by:** an independent test of services' life cycle.
