# What a host sent to itself always came by its destination's interface (K82)

**How it showed.** In a table of sources, destinations and bound devices, run here and on Linux. A datagram from `eth0`'s address to 0.0.0.0 reached the wrong sockets, a
multicast on `lo` lost its source, and connections that are bound to a device worked where Linux's hang.

**Cause.** The interface was inferred from the addresses.

**Fix.** A datagram for 0.0.0.0, or one that is sent by `lo`, comes by `lo`. A multicast there keeps a loopback source. What joins the two interfaces' addresses through a
chosen device stops the run with `connect:other_interface` or `sendmsg:other_interface`.

**Test.** `tests/programs/own_traffic.py`, and `to_join_both_interfaces_through_a_chosen_one_stops_the_run` in `tests/tests/sockets.rs`.

**Cost.** A few such connections that Linux does complete stop too.

**Found by** the review that began this round of fixes (K82).
