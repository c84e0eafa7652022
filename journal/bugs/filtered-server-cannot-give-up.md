# A server behind a filter was blamed for giving up

**How it showed.** `redis-server | sed` named the full disk and exited, and the run failed for its not naming it.

**Cause.** A server below a script is [judged at its own exit](wrapper-drops-status.md), and the filter printed the line a moment later.

**Fix.** Once a start has met an error of the disk, what its server writes from stdout into a pipe is among its last words. It is not searched for reports, since it may be data.

**Test.** `entry_points::a_server_may_give_up_before_its_filter_has_printed_why`.

**Cost.** Those bytes are copied once more. Not measured.

**Found by:** an independent test of verdicts.
