# Writes that waited on a full store stopped all reads

**How it showed.** A sweep of large runs filled the store. `results` and `fetch` then got no answer from any gateway, even after the sweep had been killed.

**Cause.** A gateway parks writes to a full OSD, and they used up the 100 MB that it lets be in flight, which reads need too.

**Fix.** Ceph no longer gets full. Each node measures its OSD five times a second. While any is at 90%, every node sets its own gateway's largest object to
0 bytes, through a local socket, so writes are refused at once. Clients try again as in any outage, and name the cause. Ceph's own limit is now 97%, and
should that be reached all the same, reads no longer share an allowance with writes.

We didn't try a quota on the bucket. It counts objects' bytes and not the fullest disk's, each gateway caches the count, and to change it is a write.

**Test.** `a_store_that_a_burst_has_filled_refuses_writes_and_is_read_also_after_a_restart` in `tests/tests/gate.rs`.

**Cost.** A node holds 90% of its size, and not 95%. A full node that is away keeps writes shut until it is back with more room. The effect on speed of
lifting the gateway's allowance was not measured.

**Found by** the review that began this round of fixes.
