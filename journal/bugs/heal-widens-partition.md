# A heal widened a partition

**How it showed.** With a `heal` anywhere in the scenario, a partition of one client from its NAT cut its neighbour off too.

**Cause.** A partition that may be healed is carried out as a firewall, which took a NAT's address for each peer behind it, even on that NAT.

**Fix.** A peer that is one hop away is known by that hop, and never by a NAT's address. Such a partition names only those peers, so it cuts the hops that it would cut without the `heal`. A firewall between two neighbours thus no longer cuts them off from their NAT's own address, nor stops hairpinning.

**Test.** `a_partition_cuts_the_same_hops_whether_or_not_it_could_be_healed` in `tests/tests/network_aims.rs`, with random partitions among nested NATs.

**Cost.** Not measured.

**Found by:** an independent test of features in combination.
