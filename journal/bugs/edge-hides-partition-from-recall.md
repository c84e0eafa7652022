# Queued packets crossed a partition by way of an edge

**How it showed.** With `faults_after`, packets that were on an uplink when a partition became known were still delivered, if an edge with a bandwidth lay between the two hosts.

**Found by:** a reading of the code.

**Cause.** [The recall](partition-leaks.md) asked about the path to the packet's next hop. That is the edge, which no partition names.

**Fix.** It also asks whether the packet's two ends are cut off from each other, as the sender does for a new packet.

**Test.** `a_partition_holds_for_what_was_queued_for_an_edge_before_it_was_known` in `bottlenecks.rs`.

**Cost.** A host's number more for each packet that may be recalled.
