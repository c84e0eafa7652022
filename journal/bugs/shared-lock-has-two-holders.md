# A lock on a shared volume had two holders

**How it showed.** Two services held `flock` on one folder at once, and the run passed.

**Found by:** an independent test of import.

**Cause.** A lock counted only by way of closing a file that was open for writing.

**Fix.** Each host records from when to when it had locks on a path. The run stops if two such times overlap, and one is exclusive.

**Test.** `containers.rs`: `no_lock_on_a_shared_volume_has_two_holders`.

**Cost.** Hosts that take turns at a lock more than once, or lock different bytes, are stopped too.
