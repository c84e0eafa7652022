# A script dropped the status of a server that a probe had found ready

**How it showed.** `server; cleanup` with `ready: { run: … }` passed, though the server had exited with 3.

**Cause.** No process of the service had given the sign, so [none was known as the server](wrapper-drops-status.md).

**Fix.** When the probe succeeds, and exactly one living program of the service has listened, that one has given the sign.

**Test.** `entry_points::the_only_listener_is_the_server_that_a_probe_has_found_ready`.

**Cost.** A script that starts such a server again after a failure needs an entry of `allow`, as with any other sign.

**Found by:** an independent review of the known limits.
