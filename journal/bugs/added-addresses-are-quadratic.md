# Added addresses cost a notice for each pair of hosts, even with no LAN

**How it showed.** 200 hosts with `lan: none` that each added an address of their own made a notice for each pair.

**Cause.** Claims went to all hosts in reach.

**Fix.** A host with no LAN claims only addresses of its own subnets, as on the Internet. A virtual address there still fails over.

**Test.** `routes::a_host_with_no_lan_claims_only_the_addresses_of_its_own_subnet`.

**Cost.** Its other added addresses can't be reached, as in 0.11.0. Any address that is claimed still costs a notice for each host in reach.

**Found by** an independent test of [address resolution](../address-resolution.md), before its release.
