# A host dropped its own packets when its link slowed down

**How it showed.** A `link` fault took a sender from 1 Gbit to 1 Mbit, and 1,247 datagrams were lost as `queue_full`. A host is said to drop none of its own.

**Cause.** The 2 ms that were queued at the old rate counted against the size of the queue at the new one. Senders saw room, by time, and the queue had none, by bytes.

**Fix.** On a host's own uplink, packets that cross at an earlier and higher rate no longer count.

**Test.** `a_host_drops_none_of_its_own_when_its_rate_falls` in `crates/net/tests/net/links.rs`.

**Cost.** The digests of such runs change.

**Found by:** not recorded.
