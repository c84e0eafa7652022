# A firewall against the old master dropped the new one's packets

**How it showed.** A client that only listened got none of 12 datagrams that the new master sent from their virtual address.

**Cause.** A fault took a packet's source address for the cached holder, or else for the first claimant. Beyond an edge with a bandwidth, the sender itself was guessed in that way.

**Fix.** An address stands for the neighbour that the packet is exchanged with, if that one has it. An edge hands on the sender with each packet, so that guess is gone.

**Test.** `holders::a_firewall_takes_a_virtual_address_for_the_host_that_sends_from_it` in `crates/net`, and `routes::a_firewall_beyond_an_edge_tells_the_holders_of_a_virtual_address_apart`.

**Cost.** An edge copies each packet once more, and a packet on a downlink has 8 more bytes of label. In a world with such edges, the first replay of one host runs all hosts even with `--payloads`.

**Found by** an independent test of [address resolution](../address-resolution.md), before its release.
