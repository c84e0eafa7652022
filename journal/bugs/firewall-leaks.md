# A firewall let in what was already queued

**How it showed.** A program went on receiving for seconds after a `firewall` had begun.

**Cause.** It was asked only when a packet joined the downlink's queue.

**Fix.** It is asked again when the host takes the packet. A new record notes the drop, and `trace packets` shows it.

**Test.** `network_faults::a_firewall_drops_what_was_queued_or_held_when_it_began`.

**Cost.** Sixteen more bytes for each packet on a downlink, and a new record in the trace.

**Found by** the review that began this round of fixes.
