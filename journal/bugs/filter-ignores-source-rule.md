# The reverse path filter ignored rules by source

**How it showed.** With `rp_filter` 1, a host with two uplinks dropped all that came by the second, though a rule sent that address's answers back by it.

**Cause.** The way back was looked up with no source.

**Fix.** It is looked up from the packet's destination, as in Linux's `__fib_validate_source`.

**Test.** `tunnel_packets` in `routes_on_linux.rs`, which compares it with Linux.

**Cost.** None.

**Found by** an independent test of the network.
