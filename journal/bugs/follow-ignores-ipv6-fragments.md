# `trace follow` didn't see IPv6's fragments

**How it showed.** A datagram of 5,000 bytes over IPv6 was "no such data".

**Cause.** Only IPv4's were put together. The trace also has the UDP header of IPv6's first fragment in the payload.

**Fix.** Both are read. `etherparse` 0.19 takes a fragment's offset from the wrong bits, so the header's eight bytes are read directly.

**Test.** `so_it_is_with_the_fragments_of_ipv6` in `tests/tests/following.rs`.

**Found by:** not recorded.
