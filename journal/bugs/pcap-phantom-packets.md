# A capture showed packets that never arrived

**How it showed.** A host's pcap, the report and Perfetto had all that a power cut lost in the downlink's queue, and all that was still
queued at the end.

**Cause.** A packet is recorded when it joins the queue, with the times at which it will cross. Each reader took those for facts.

**Fix.** One rule, in `trace/src/read/downlink.rs`, takes away a crossing that a power cut or the end overtook. All readers go by it.

**Test.** `a_packet_that_a_power_cut_or_the_end_overtook_never_arrived` in `tests/tests/views.rs`.

**Cost.** In `trace packets --json`, such packets now have null times on the downlink. `trace perfetto` reads a host twice.

**Found by** the review that began this round of fixes.
