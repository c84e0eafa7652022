# A NAT sent joined fragments on whole

**How it showed.** From behind a NAT, no datagram of 1,400 bytes ever reached a host with `mtu: 1300`, though its sender had heeded "too big".

**Cause.** The NAT joined the fragments to read their ports, and forgot their size. Its stack guessed from the length whether a packet might be cut again.

**Fix.** The NAT cuts the packet to the size of its longest fragment, as Linux does, and the stack's guess is gone.

**Test.** `nats::a_sender_behind_a_nat_finds_a_lower_mtu_and_cuts_its_datagrams_to_it`, and the fragments' lengths in `nat_on_linux::random_forwards_and_packets_are_translated_as_on_linux` in `crates/net`.

**Cost.** None.

**Found by** an independent check of the simulator's assumptions.
