# A briefly slow link during a hold blocked a socket for seconds

**How it showed.** A link was slow for 100 ms during a hold. A UDP socket stayed blocked for over 5 s after both had ended.

**Cause.** A whole buffer of held datagrams was paced by the rate at the moment of sending.

**Fix.** Each is priced when its turn comes.

**Test.** `a_link_that_is_slow_during_a_hold_blocks_no_socket_afterwards` in `network_aims.rs`.

**Cost.** None.

**Found by:** an independent test of [the fix that paces them](hold-starves-other-peers.md).
