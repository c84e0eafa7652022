# A route with `congctl bbr` got `EINVAL`, and didn't stop the run

Each metric of a route was read as a number before its name was looked at, and `bbr` has only three bytes. Linux takes such a route. We lack it, so the run must stop by name.

Only the metrics that we have are now read. `what_the_network_lacks_stops_by_name` in `tests/tests/sockets.rs` has the case.

**Found by** an independent test of routes and shared bottlenecks.
