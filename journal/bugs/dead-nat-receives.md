# Fragments were shown as delivered to a NAT that had lost its power

**How it showed.** `trace packets` gave them times on the downlink, and no reason.

**Cause.** The reader skipped a power cut that counted no lost packets, and a NAT counts no incomplete datagram.

**Fix.** Every power cut counts.

**Test.** `a_packet_that_a_power_cut_or_the_end_overtook_never_arrived` in `tests/tests/views.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
