# A hold on one peer stopped a socket's datagrams to the others

**How it showed.** One UDP socket sent 45% of its link to each of two peers. Under a hold on one, it soon could send to neither.

**Cause.** Beyond the room of a hold, a datagram stayed charged to its socket until the hold ended.

**Fix.** A held datagram is refunded when it would have left: see [the design](../holds.md).

**Test.** `a_busy_socket_serves_its_other_peer_in_time_throughout_a_hold` in `crates/net/tests/net/backlogs.rs`.

**Cost.** A held flood leaves a longer backlog, and its datagrams beyond 64 MiB are dropped. While a backlog drains, a socket that adds to it gets a quarter of the link for that peer, which slows its other traffic too.

**Found by:** an independent test of the fixes to the network's faults.
