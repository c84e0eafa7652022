# A hold on one port silenced its whole host

**How it showed.** A hold of 1 s on the port of a UDP stream stopped the heartbeats to a third host for 54 s.

**Cause.** A held datagram no longer counted against its socket, so the sender put 64 MiB into the hold at once, and all later packets queued behind those. A hold of what goes out to one peer had the opposite mistake: once it was full, all of the host's senders waited.

**Fix.** Beyond a hold's room, only the sender of a held packet waits. Afterwards only the hold's own target queues behind the backlog, and new packets get a third of the link. See [the design](../holds.md).

**Test.** `crates/net/tests/net/backlogs.rs`, and `a_hold_on_a_flood_leaves_heartbeats_to_another_peer_alone` in `tests/tests/network_aims.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the simulated kernel.
