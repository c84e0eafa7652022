# An added address could be reached only from its own /24

**How it showed.** Of 300 clients on one LAN, 57 timed out at a virtual address, and so did one behind a NAT.

**Cause.** Claims were looked up only for a route's neighbour, and the default routes name none. A host behind a NAT dropped every packet for an address that the world lacks.

**Fix.** The destination of a default route is [resolved](../address-resolution.md) too. A host behind a NAT hands that NAT what it can't place. Claims go to every host with no NAT in between, and to one that moves there later.

**Test.** The clients `far` and `home` of the tests of failover in `routes.rs`, `routes::a_host_that_moves_in_learns_of_earlier_virtual_addresses`, and `claims::clients_follow_a_virtual_address_as_arp_lets_them` in `crates/net`.

**Cost.** A packet from behind a NAT for an address that nobody has now crosses the links to the NAT. A host with `lan: none` now tells the others of the addresses that it adds.

**Found by** an independent test of the network.
