# A probe is credited to the wrong program

**How it showed.** If a `run` probe tests a worker that has no port, a side program that is the service's only listener is taken for the server, and its handled failure fails the run.

**Cause.** `note_probed`, in `supervisor/daemons.rs`, gives a probe's success to the only listener, whatever the probe looked at. The bug came with that rule.

**Fix.** [Ends are judged by facts](../ends-by-facts.md). A probe names no server. Only the holder of the `ready` port is blamed outright, and any other listener is undecided.

**Test.** `descendants::only_the_holder_of_the_ready_port_is_blamed_outright`.

**Cost.** The right program needs one entry of `allow`.

**Found by:** an independent test of the last fixes.
