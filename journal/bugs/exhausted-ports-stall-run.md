# A client without free ports stalled the run

**How it showed.** Once all 28,232 ports were in TIME_WAIT, each `connect` took 13 ms of real time.

**Cause.** Each call tried every port.

**Fix.** After a search has failed, the stack keeps the ports that have come free for those ends since, and tries only them, in the same order. So the choice of port is what it was. Connections over `lo` reuse their ports, and still search.

**Test.** `crowds::a_client_without_ports_is_refused_at_once_and_gets_each_that_comes_free` in `crates/net`. It asserts no time, and makes a million such calls.

**Cost.** None until a search fails.

**Found by** an independent test of the network.
