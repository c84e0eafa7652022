# Packets left one hold in the middle of another

**How it showed.** With holds for 1..6 s and 4..24 s, a datagram that was sent at 2 s arrived at 6 s.

**Cause.** A packet's release was fixed when it was caught.

**Fix.** Wherever a packet is about to go on, it meets the faults that are then in force. It keeps its place in the order. By the same rule a firewall drops what is sent in its time, even if a hold would have kept that for longer.

**Test.** The oracle in `crates/net/tests/net/aims.rs`, and `a_large_datagram_waits_for_every_hold_and_passes_no_firewall` in `tests/tests/network_aims.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the simulated kernel.
