# The default route had no gateway

**How it showed.** Nomad's client wouldn't start unless it was given an interface.

**Cause.** Programs look for `default via` in what `ip route` prints, or for a gateway in netlink or `/proc/net/route`.

**Fix.** The default routes go by way of 169.254.0.1 and `fe80::1`. An address of the /24 would be more usual, but hosts may have all of those. Packets take the same way as before, and the gateway itself answers nothing.

**Test.** `the_default_routes_have_a_gateway_and_the_subnets_none` in `tests/tests/network_aims.rs`.

**Cost.** None for packets.

**Found by:** an independent test with real programs.
