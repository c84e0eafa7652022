# A rejecting NAT let in packets for private addresses

**How it showed.** An outsider with a route by way of a NAT with `unsolicited: reject` reached a host inside, while the trace said that the NAT had dropped the packet.

**Cause.** A rejected packet is given to the NAT's stack to be refused, and the stack forwarded one that wasn't for itself.

**Fix.** Only a packet for the NAT's own address is rejected. Any other is dropped.

**Test.** `nats::a_rejecting_nat_passes_nothing_on_for_a_private_address` in `crates/net`.

**Cost.** None.

**Found by** an independent test of the network.
