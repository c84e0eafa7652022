# A read sent no acknowledgment

**How it showed.** In a one-way stream of small messages each waited up to 40 ms behind Nagle's algorithm, so that 0.4 s of Linux took 7 s.

**Cause.** We lacked `ICSK_ACK_PUSHED` and the rule of `tcp_cleanup_rbuf` that goes with it.

**Fix.** A read that empties the queue sends the pending acknowledgment after a short or pushed segment, unless the connection is in an exchange of
requests and replies, and after two short ones even then.

**Test.** `reading_acknowledges_a_message_that_no_reply_will_follow` and the test after it, in `crates/net/tests/net/scripts/receiving.rs`.

**Cost.** Such streams have as many acknowledgments as on Linux, which is more than before. Digests change.

**Found by** the review that began this round of fixes.
