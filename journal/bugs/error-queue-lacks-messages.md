# The error queue gave no time, address or hop limit

**How it showed.** `MSG_ERRQUEUE` gave only `IP_RECVERR`, though `SO_TIMESTAMP`, `IP_PKTINFO` and `IP_RECVTTL` were on.

**Cause.** A queued error kept nothing of the ICMP packet's header.

**Fix.** It keeps what a datagram does, and the same code describes it.

**Test.** `errors` in the guest `socket_thresholds`.

**Cost.** None.

**Found by:** an independent test of the kernel.
