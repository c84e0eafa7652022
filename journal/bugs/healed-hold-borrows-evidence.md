# A healed fault counted as struck by a later one's packet

**How it showed.** A `hold` with no end was healed before any packet came. It counted as struck, since a packet met an equal hold later.

**Cause.** The verdict took a strike to last for its planned time.

**Fix.** A strike of any kind lasts only until its host's next `heal` or `quiet`, and its last instant belongs to what comes next.

**Test.** `a_healed_fault_is_not_met_by_what_meets_a_later_one` in `network_evidence.rs`.

**Cost.** Sweeps with such a fault now fail.

**Found by:** an independent test of the fixes to the network's faults.
