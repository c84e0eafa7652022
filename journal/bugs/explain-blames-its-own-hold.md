# `explain` starred an innocent packet, when its own trials set off the bug

**How it showed.** A server failed at numbers out of order, after one slow link at 0.57 s. `explain` said that the run "could still have gone well until 0.10 s", and starred
the first packet. For a client that repeats a request after a delay, it said that every future had failed, beside a starred fault without which one had passed.

**Cause.** Its futures hold all packets back for a second. That is a fault too, and these programs fail of it with the same signature.

**Fix.** A moment is the turning point only if the run fails from then on both with and without the hold. If either goes well, the search goes on from there, with that
kind of future. If the held futures show nothing, it starts from the last fault that the failure needs.

**Test.** `what_the_holding_of_packets_itself_sets_off_is_not_the_cause` in `tests/tests/explain.rs`.

**Cost.** One more run of full length.

**Found by:** not recorded.
