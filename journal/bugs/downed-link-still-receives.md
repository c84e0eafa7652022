# A host whose link was down went on receiving

**How it showed.** After `ip link set eth0 down`, a host still got every datagram, and the data of its connections.

**Cause.** Taking the link down removed only the routes out. Nothing on the way in asked about the interface.

**Fix.** While `eth0` is down or has no carrier, a packet is dropped at each place where it would pass: the uplink, the downlink's queue, the end of the downlink, and the end of a hold.

**Test.** `claims::a_downed_link_loses_what_is_on_its_way_in` and `claims::clients_follow_a_virtual_address_as_arp_lets_them` in `crates/net`.

**Cost.** One test of a flag for each packet. The trace says `host_down`, or `partition` for a packet that had reached the downlink before.

**Found by** an independent test of the network.
