# A dual-stack socket heard IPv4 groups that it had not joined

**How it showed.** A listener on `::` that forgot to join a group passed, if another socket of its host had joined.

**Cause.** `IP_MULTICAST_ALL` was on for both families. Linux turns it on only for `AF_INET`.

**Fix.** It starts off for `AF_INET6`.

**Test.** `overhearing` in the guest `socket_thresholds`.

**Cost.** None.

**Found by:** an independent test of the kernel.
