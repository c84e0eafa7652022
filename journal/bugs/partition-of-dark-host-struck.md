# A partition of a host with no power counted as struck

**How it showed.** A `partition` or a `link` lay wholly within a crash of its host, and the sweep passed.

**Cause.** The sender records that its packet has met the fault, and can't know that it would have been lost anyway.

**Fix.** A fault in the links' timelines has struck only if each of its sides has power at some time while it lasts. A firewall on a living host still strikes by dropping what it sends to a dead one.

**Test.** `a_fault_of_a_link_does_not_strike_while_its_host_has_no_power` in `network_evidence.rs`.

**Cost.** Sweeps with such a fault now fail.

**Found by:** an independent test of the fixes to the network's faults.
