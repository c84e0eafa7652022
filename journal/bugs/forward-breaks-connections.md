# Connections broke when a NAT's forward came or went

**How it showed.** A connection that had come in by a port mapping fell silent when the lease ended. One that had gone out was reset when its port was granted a mapping.

**Cause.** Every packet asked the forwards first, and nothing remembered how its connection had been translated.

**Fix.** [A NAT keeps state for each connection](../nat-connections.md), and only a packet of no known connection asks the forwards.

**Test.** `nat_on_linux::random_forwards_and_packets_are_translated_as_on_linux` in `crates/net`, and `nats::a_forwarded_flow_outlasts_its_forward_until_it_falls_idle`.

**Cost.** An entry for each connection that comes in, until it has been idle for the NAT's timeout.

**Found by** an independent test of the network.
