# Each "too big" rerouted all of a host's connections

**How it showed.** A relay with 1,500 clients behind routers with `mtu: 1492` cost eight times the CPU.

**Cause.** Each such message, and each expiry of a path's MTU, was treated as a change of all tables.

**Fix.** A message that tells nothing new does nothing. Otherwise only the connections to that peer follow, by an index that the first such message builds. The expiries are kept in order. With 600 clients of twelve connections, the run took 5.5 s of CPU, against 5.6 s with `mtu: 1500`.

**Test.** `crowds::the_mtu_of_each_of_many_paths_is_learnt_and_forgotten` in `crates/net`. It asserts no time, and has 100,000 paths.

**Cost.** An entry for each connection, on a host that has discovered an MTU.

**Found by** an independent test of the network.
