# A link that went down kept its neighbours

**How it showed.** A client whose `eth0` was down during a failover sent to the dead master for half a minute afterwards.

**Cause.** Only a power cut emptied the cache.

**Fix.** A host forgets all holders when `eth0` goes down, loses its carrier or moves, as in Linux's `neigh_ifdown`.

**Test.** `holders::a_host_forgets_its_holders_when_its_link_goes_down_or_it_moves` in `crates/net`.

**Cost.** A flag is tested at each flush.

**Found by** an independent test of [address resolution](../address-resolution.md), before its release.
