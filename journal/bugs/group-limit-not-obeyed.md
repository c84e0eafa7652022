# A socket could join any number of IPv4 groups

**How it showed.** `igmp_max_memberships` said 20, but the 21st join worked.

**Cause.** Nothing counted them.

**Fix.** It gives `ENOBUFS`.

**Test.** `many_groups` in the guest `socket_thresholds`.

**Cost.** None.

**Found by:** an independent test of the kernel.
