# TCP's receive buffer stopped growing at about 100 MB

**How it showed.** At 1,000 Mbit/s and 300 ms, with a `tcp_rmem` of 512 MiB, BBR got 341 Mbit/s.

**Cause.** What was read in a round trip was capped at 16 MiB, so no later round seemed to read more.

**Fix.** The cap is TCP's largest window. That connection now gets 768 Mbit/s, with a buffer of 512 MiB.

**Test.** `throughput::the_receive_buffer_grows_to_twice_what_the_longest_and_fastest_path_holds` in `crates/net`.

**Cost.** None.

**Found by** an independent test of the network.
