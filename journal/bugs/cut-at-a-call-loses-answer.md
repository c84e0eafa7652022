# No power cut could fall between an answer and the sync after it

**How it showed.** A server that answers before it syncs was cut off at that sync, and its client never got the answer. So the lost write went unseen.

**Cause.** Since [a power cut loses what is on the uplink](packets-outlive-power.md), and a sync takes no time, the answer was always still there.

**Fix.** A cut at a call site lets out what is already on the uplink. A real thread can be at that call for as long as that takes.

**Test.** `a_power_cut_at_a_call_comes_after_the_answer_that_was_sent_before_it` in `tests/tests/supervisor.rs`.

**Cost.** The digests of such runs change.

**Found by:** not recorded.
