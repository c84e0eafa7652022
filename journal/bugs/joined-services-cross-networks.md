# Joined services could talk across `networks`, and pass

**How it showed.** Runs that stopped with `SeparateNetworks` passed after `--join`, though the import still promised that stop.

**Found by** an independent test of containers.

**Cause.** The verdict knows only which hosts have talked, and gave a machine the networks of all its containers.

**Fix.** Where either end is on such a machine, the kernel compares the two containers' networks at a connection or a datagram.

**Test.** `each_keeps_its_networks` in `tests/tests/joined_services.rs`.
