# Multicasts passed a link that had no carrier

**How it showed.** During the `gap` of a move, a host heard every multicast, and its own reached the LAN from 0.0.0.0.

**Cause.** The gap only took addresses and routes away, and a multicast by a named interface needs neither.

**Fix.** [Nothing passes a link that isn't running](downed-link-still-receives.md). A reboot no longer ends a gap early.

**Test.** `claims::no_multicast_passes_a_gap_even_after_a_reboot` in `crates/net`.

**Cost.** None.

**Found by** an independent test of the network.
