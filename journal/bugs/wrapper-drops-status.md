# A script dropped its server's status

**How it showed.** `server; cleanup` passed, though the server had exited with 3 and no report.

**Cause.** A child's status is its parent's business.

**Fix, in part.** If the child gave its service's sign of `ready`, the scenario has said that it is the server. Its failure below a shell is then judged as a daemon's is, unless another process has signalled it to end.

**What is left.** [A line that a relay prints](relayed-sign-hides-server.md) and [a probe beside one listener](probed-server-status-dropped.md) now name the server too. With no sign, with a container's probes, or with a probe and no single listener, the script is the same program as `test-for-feature; server`. To judge every child that has listened was rejected: Erlang's command-line tools listen too, and fail in each `until` loop that waits for their server. To judge one that has accepted a connection was weighed and not built: it would blame `while :; do nc -l 7000; done`.

**Test.** `excuses::a_script_does_not_drop_the_status_of_the_server_that_got_ready`, and the script in `tests/known_bugs` for the rest.

**Cost.** A script that starts its failed server again needs an entry of `allow`, as a `restart` policy does.

**Found by:** an independent review of the known limits.
