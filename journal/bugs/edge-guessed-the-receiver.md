# An edge with a bandwidth handed packets to the wrong host

The edge worked out a packet's receiver from its addresses, though the sender had already chosen one. The two differed in four ways, and no run stopped:

- A packet for a route's gateway went straight to its destination, even if the gateway forwarded nothing.
- A packet for an address that a program had added was dropped.
- If a host left its NAT, its packets that still waited in the edge went round the NAT, and reached the server from 192.168.1.2.
- What a NAT let in from another NAT behind the same carrier went to the carrier, and was lost.

The sender now tells the edge the receiver, and the edge guesses nothing. `a_packet_crosses_edges_to_the_gateway_that_its_route_names` and
`a_packet_in_an_edge_does_not_go_round_the_nat_that_its_sender_has_left` in `tests/tests/bottlenecks.rs` have the first and the third case.

**Found by** an independent test of routes and shared bottlenecks.
