# Packets crossed the uplink after the run had ended

**How it showed.** `trace packets` gave times for packets that were still queued at the end.

**Cause.** The booked crossing was shown.

**Fix.** It is cleared where journeys are read.

**Test.** `faithful_tools::a_packet_that_was_still_queued_at_the_end_has_not_crossed`.

**Cost.** None.

**Found by:** an independent test of the tools.
