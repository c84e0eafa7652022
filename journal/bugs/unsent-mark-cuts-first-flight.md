# `TCP_NOTSENT_LOWAT` cut a write that any Linux takes whole

**How it showed.** With a mark of 1,000 bytes, a nonblocking write to a new connection took 1,448. Linux 7.3 took 15,928 with `gso_max_segs 1`, and 46,336 without.

**Cause.** Linux sends during the write, and counts only the rest as unsent. Our segments are made after the call.

**Fix.** What fits the peer's window and a flight of ten segments doesn't count against the mark. With a larger congestion window Linux may take more, but needn't, since its queue for the device may be full.

**Test.** `a_low_mark_of_unsent_bytes_does_not_count_the_first_flight` in `network_aims.rs`.

**Cost.** None for sockets without the option.

**Found by:** an independent test with real programs.
