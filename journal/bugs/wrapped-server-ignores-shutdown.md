# A wrapped server that ignored its shutdown passed

**How it showed.** It failed as `server &`, but passed as `cd . && server &` and at the end of a pipeline.

**Cause.** A descendant that ignored the signal was dropped from those that must end. And a later stage of a pipeline never counted as a server, though it listened.

**Fix.** A server must obey its shutdown wherever it is in its family. Whatever listens is a server.

**Test.** `a_server_that_ignores_its_shutdown_fails_behind_any_script` in `tests/tests/entry_points.rs`.

**Cost.** Not measured.

**Found by:** an independent test of services' life cycle.
