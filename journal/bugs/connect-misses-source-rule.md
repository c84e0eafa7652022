# A connection from an unbound socket ignored rules by source

**How it showed.** With `ip rule from ADDRESS`, a TCP connection left by another interface than on Linux, and jumped to the right one at the next change of any table.

**Cause.** It kept the way that was found before it had a source.

**Fix.** IPv4 looks the way up again with the chosen source, as Linux's `ip_route_connect` does.

**Test.** `tunnel_packets` in `routes_on_linux.rs`, which compares it with Linux.

**Cost.** A second look-up for each `connect`, on a host whose tables aren't the plain ones.

**Found by** an independent test of the network.
