# No call ever gave EHOSTUNREACH

**How it showed.** A client that handled only refusals and timeouts passed, though on a real LAN a dead peer gives `EHOSTUNREACH`.

**Cause.** There was no address resolution that could fail.

**Fix.** A packet for a vacant address of the host's own /24 draws an ICMP error from the host itself after 3 s. That ends a `connect`, replaces a connection's later `ETIMEDOUT`, and reaches a UDP socket
only with `IP_RECVERR`. The first and the last were compared with Linux 6.18. An address is vacant if no host has it, or its host has been down or elsewhere for 35 s, which is about how long Linux trusts what it knows.
A host tells its neighbours of that by a notice. Linux reports a peer that it has never talked to sooner, and may report one behind a partition: those still time out, as they do across a router.

**Test.** `a_vacant_address_of_the_subnet_is_unreachable_and_any_other_times_out` in `tests/tests/network_aims.rs`.

**Cost.** Two notices for each neighbour, at a move or an outage of over 35 s. Not measured.

**Found by:** the author of the manual's limits.
