# Queued packets crossed a partition

**How it showed.** With `faults_after`, all that was on an uplink when the faults became known was delivered, after the trace said that the partition or the loss had begun.

**Cause.** A packet's fate is drawn when it joins the queue.

**Fix.** A host keeps a list of what is on its uplink, and *recalls* those packets that are lost after all: a notice overtakes each, and its destination drops it before the downlink (`net/src/node/recall.rs`). Waiting for the queues instead would have put all faults off by 12 s at 100 Kbit.

**Test.** `network_faults::a_partition_or_loss_holds_for_what_was_queued_before_it_was_known`.

**Cost.** A new notice in the protocol and the trace. Hosts that may lose power, or that have a `faults_after`, keep that list.

**Found by** the review that began this round of fixes.
