# The test of the network's counters failed on a busy machine

**How it showed.** `sockets::counters_are_those_of_linux` found one more packet, of 40 bytes, on the real loopback than on ours.

**Cause.** The test was wrong. Its program joined a multicast group before it read the counters, and Linux reports a new member a few milliseconds later. A sleep of 50 ms there gives the same extra packet.

**Fix.** The program joins after it has read those counters, and before it reads the list of groups. It prints and compares all that it did.

**Cost.** None.

**Found by** CI.
