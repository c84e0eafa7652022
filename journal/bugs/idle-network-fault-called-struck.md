# Faults of the network counted as struck though no packet met them

**How it showed.** A sweep passed whose `partition`, `link`, `dns_failure` or `hold` of a whole host fell where nothing was sent.

**Cause.** The first two lie in the links' timelines, which no host carries out, and the verdict took their times for their effects. The other two were exempt from needing a target.

**Fix.** A hold and a failure of DNS record their first packet or query, like a firewall. For the timelines, a host records the first packet that a cut drops, and the first that
depends on a changed rate or path, once for each change. An entry has struck if such a record fits its time, its hosts and what it sets. So `bandwidth_down` needs an incoming packet, and a
`link` that sets only what holds anyway never strikes. A `link` that puts a value back does. The list of kinds that struck comes from the same records. A firewall that met only multicasts wasn't counted, and now is.
A value that a later `link` has replaced is no evidence for the earlier.

**Test.** `tests/tests/network_evidence.rs`, whose match lists every kind. It also checks that a fault which has not struck changes no call.

**Cost.** A few more searches of the timeline for each packet of a host that has one, and a record for each change and peer. Not measured. Sweeps with such a fault now fail.

**Found by:** the author of the fix of idle-fault-called-struck.
