# A keepalive acknowledged data, and so slowed a stream for hours

**How it showed.** In one of [3,719 random networks](streams-that-break-without-a-crash.md), a stream with a round trip of 0.14 s and 36% of loss had
delivered only 410 kB after four hours. Each retransmission waited two minutes.

**Cause.** We took the acknowledgment of a segment that lay before the window, which RFC 9293 and Linux only answer. If ordinary ones were lost, a keepalive
then acknowledged the data a minute later, and its echo counted as a round trip of a minute. With such a timeout the next keepalive came first again.

**Fix.** Such a segment acknowledges nothing.

**Test.** `a_keepalive_is_answered_but_acknowledges_nothing` in `crates/net/tests/net/scripts/closing.rs`.

**Cost.** Digests change where an overtaken or repeated segment was the first to bring an acknowledgment or a window.

**Found by** the fuzzer of random networks.
