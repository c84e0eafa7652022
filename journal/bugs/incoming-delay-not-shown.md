# The trace didn't show the delay of an incoming packet

**How it showed.** `trace packets` showed a packet as having arrived while a fault kept it behind the downlink, even if a power cut or a firewall then lost it.

**Cause.** Nothing recorded that it was kept.

**Fix.** The host records when a fault on some of its traffic keeps a packet, and when it lets it go. The line has the time, or the reason of the loss.

**Test.** `the_trace_says_when_a_fault_let_an_incoming_packet_go_or_why_it_never_did` in `tests/tests/network_aims.rs`.

**Cost.** Two more records for each such packet. Not measured.

**Found by:** the author of those faults.
