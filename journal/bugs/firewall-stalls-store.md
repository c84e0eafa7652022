# A firewall on only Ceph's ports between two nodes stalled writes

**How it showed.** As [one-link-stalls](one-link-stalls.md), but the two nodes could still ask each other's status, so neither stood aside, and
`store status` exited with 0. A link that loses only large packets did the same.

**Cause.** A link was judged by port 7481 alone.

**Fix.** A link works only if the other node's monitor and OSD take a connection too. A first version tried only port 6800,
and missed a firewall on those for copies and heartbeats. Now each node publishes where its OSD listens. Each answer on port 7481 is padded to 10 kB.

**Test.** `a_link_between_two_machines_loses_only_cephs_packets_or_only_large_ones` in `tests/tests/fleet/`.

**Cost.** Five more connections to each node every 300 ms, and some 200 kB/s between each two. If a firewall shuts one direction alone, the node that
stands aside may try again every minute or so, once its paused daemons take no more connections.

**Found by** [the promise check](../promise-checks.md).
