# A raw socket bound to a mapped address crashed the simulator

**How it showed.** Binding a raw ICMPv6 socket to `::ffff:127.0.0.1` and closing it made the next ping panic.

**Cause.** The address changed the socket's protocol, which is its port, and the claim on the old one outlived it.

**Fix.** Raw and ping sockets of IPv6 refuse mapped addresses, as on Linux.

**Test.** `a_raw_socket_of_ipv6_takes_no_mapped_address` in `crates/net/tests/net/sockets.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
