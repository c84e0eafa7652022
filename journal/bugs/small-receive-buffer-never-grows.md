# A small receive buffer never grew

**How it showed.** With a first `tcp_rmem` of 16 KiB, a path of 30 Mbit/s gave 0.5. With `mtu: 576` it gave 5.

**Cause.** The buffer grows after a round that has read more than any before, and the first record was 14,480 bytes, which a smaller window can't beat. The round trip is measured only on full segments, and the guess at their size began at 536 bytes and never fell.

**Fix.** The first record is at most half the first window. Two equal segments within a write set the guess, as in Linux's `tcp_measure_rcv_mss`. That also covers a lower MTU at the sender alone, and one that is discovered later.

**Test.** `throughput::the_receive_buffer_grows_from_any_size_and_with_any_segments` in `crates/net`.

**Cost.** Acknowledgments come a little sooner while a sender's segments are short, which changes those runs' digests.

**Found by** an independent test of the network.
