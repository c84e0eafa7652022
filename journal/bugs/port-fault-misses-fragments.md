# A fault on a port missed fragments

**How it showed.** Large IPv6 datagrams passed a firewall on their port. Over IPv4, a hold of over 30 s lost them.

**Cause.** Ports were read from each packet alone, and not from behind IPv6's fragment header.

**Fix.** The ports of a first fragment are remembered for the others. One that overtakes its first goes on, since it is of no use alone, and a copy of it is held with the first, so that reassembly's 30 s don't lose it.

**Test.** The oracle in `crates/net/tests/net/aims.rs`, and `a_large_datagram_waits_for_every_hold_and_passes_no_firewall` in `tests/tests/network_aims.rs`, with the test that follows it.

**Cost.** A map of the latest 4,096 fragmented datagrams, on a host that has been struck. Not measured.

**Found by:** an independent test of the simulated kernel.
