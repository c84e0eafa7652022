# Four bytes from a raw socket panicked the simulator

**How it showed.** A raw IPv6 socket of protocol 44 sent fewer than eight bytes to another host.

**Cause.** The packet ended within what its header called a fragment header, and the node expected to parse all that the stack makes.

**Fix.** The node drops a packet that it can't parse, as its receiver would.

**Test.** `datagrams::a_raw_packet_may_end_within_an_extension_header` in `crates/net`, which tries every protocol.

**Cost.** That packet is in no trace.

**Found by** an independent test of the network.
