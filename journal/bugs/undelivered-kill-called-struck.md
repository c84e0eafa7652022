# A kill that nobody felt was said to have struck

**How it showed.** A sweep passed and said so for a `SIGINT` that the shell had its server ignore, and for a kill or a restart on a host with no power.

**Cause.** The target was recorded whenever the service had ever started.

**Fix.** A request to end must be delivered, and a kill during a power cut must outlast it. Another signal that is ignored still counts, since to see a server survive it is a fair test.

**Test.** `a_kill_has_struck_only_if_it_was_felt` in `tests/tests/entry_points.rs`.

**Cost.** Not measured.

**Found by:** an independent test of services' life cycle.
