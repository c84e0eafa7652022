# BBR never sped up again

**How it showed.** After 20 s at 1 Mbit/s, a connection kept 3.5 of its link's 20 Mbit/s for good.

**Cause.** Any segment that was sent with nothing in flight counted as the end of a pause, which sets the pacing gain to 1. A slow flow on a short path has nothing in flight before every segment, so it never probed.

**Fix.** As in Linux's `bbr_cwnd_event`, that counts only if the program had nothing to send.

**Test.** `bbr::bbr_speeds_up_again_after_a_dip` in `crates/net`.

**Cost.** None.

**Found by** an independent test of the network.
