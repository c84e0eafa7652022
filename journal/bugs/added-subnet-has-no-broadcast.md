# Broadcasts to an added subnet reached nobody

**How it showed.** Hosts that had added addresses of 10.0.0.0/24 could exchange datagrams there, but no broadcasts.

**Cause.** A broadcast address was compared only with the /24 of each peer's first address.

**Fix.** A subnet's broadcast goes to the hosts of the LAN that have any address in that subnet. `verify` lets copies share a crossing of the uplink for any address that is no host's, since a /29's broadcast doesn't end in 255.

**Test.** `routes::the_copies_of_an_added_subnets_broadcast_keep_the_link_promises`, and `claims::a_broadcast_reaches_the_hosts_that_have_an_address_in_its_subnet` in `crates/net`.

**Cost.** None.

**Found by** an independent test of the network.
