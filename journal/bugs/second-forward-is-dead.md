# Of two forwards to one port, only the lower worked

**How it showed.** With ports 80 and 8080 forwarded to one server, no client of 8080 got an answer.

**Cause.** An answer left from the first forward that led to its sender.

**Fix.** [A NAT keeps state for each connection](../nat-connections.md). If one client's socket uses both ports, the server sees another source port for the second, as on Linux.

**Test.** `nat_on_linux::random_forwards_and_packets_are_translated_as_on_linux` in `crates/net`, and `nats::a_stranger_is_answered_from_the_port_that_let_it_in`.

**Cost.** As for [the other bug of forwards](forward-breaks-connections.md).

**Found by** an independent test of the network.
