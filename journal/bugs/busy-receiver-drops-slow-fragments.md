# A fast peer's fragments pushed out a slow peer's

**How it showed.** A host that got 18,000 fragmented datagrams a second from one peer never got a datagram of 40 KB from another with 1 Mbit/s.

**Cause.** A datagram was given up once 4,096 later ones had begun, from any source, even if those were complete.

**Fix.** That distance is counted for each source, as by Linux's `ipfrag_max_dist`. Only incomplete datagrams count towards the common limits.

**Test.** `datagrams::a_fast_peers_fragments_leave_a_slow_peers_alone` in `crates/net`.

**Cost.** None measured.

**Found by** an independent test of the network.
