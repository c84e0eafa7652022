# The test of the network's counters failed on a kernel with UDP-Lite

**How it showed.** On Linux 6.18, the native run printed a row `UDPLITE:` from `/proc/net/sockstat`. A host has no UDP-Lite, and no such row.

**Cause.** `counters.py` chose the rows of TCP and UDP by their first three letters.

**Fix.** It chooses them by their whole names.

**Test.** `counters_are_those_of_linux` in `tests/tests/sockets.rs`.

**Cost.** Nothing.

**Found by:** CI on another kernel.
