# Packets left a host that had no power

**How it showed.** What waited on the uplink at a power cut was still delivered: for a NAT, its whole queue (K30).

**Cause.** A packet's fate is drawn when it joins the queue.

**Fix.** A host keeps a list of what is on its uplink, and *recalls* those packets that are lost after all: a notice overtakes each, and its destination drops it before the downlink (`net/src/node/recall.rs`). The trace shows them as `host_down`.

**Test.** `supervisor::a_power_cut_loses_what_is_on_either_link`.

**Cost.** A new notice in the protocol and the trace. Hosts that may lose power, or that have a `faults_after`, keep that list.

**Found by** the review that began this round of fixes (K30), among the problems that were already recorded.
