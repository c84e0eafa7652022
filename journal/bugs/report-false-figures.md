# The report miscounted broadcasts and connections

**How it showed.** An uplink was 500% busy, a refused connection was "waiting", and connections that reused their ports were lost.

**Cause.** Each copy of a broadcast was counted. A reset was looked at after the acknowledgment. A new connection overwrote the last between
its ports.

**Fix.** A crossing counts once, a reset comes first, and all connections between two ports are kept, and paired by time.

**Test.** `a_report_counts_a_broadcast_once_and_every_connection` in `tests/tests/views.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
