# Some thirty small answers of sockets were not Linux's

**How it showed.** A table of probes gave other answers than Linux, with no warning. Half of them were admitted in the limits. (K20, K82)

**Cause and fix.** Each was a rule of Linux's that we lacked.

| | now |
|---|---|
| options | `TCP_NODELAY` and `TCP_CORK=0` flush each time. `IP_TOS` sets the priority, a bound address sets `IPV6_V6ONLY`, a link-local one sets the device, and `IP_MULTICAST_IF` the source |
| inheriting | a TCP connection has its listener's options as of the handshake, and a Unix one only `SO_PASSCRED` and `SO_PASSSEC` |
| ports | `SO_REUSEPORT` needs the same user, and the option on a socket in TIME_WAIT too |
| a socket's second use | `shutdown` before `connect` or `listen` is remembered, and a socket whose connection is over can be bound again |
| addresses | an IPv6 socket that is bound to a mapped address reaches only IPv4, and `::` means 127.0.0.1 to it |
| urgent data | it is announced after `shutdown`, and a read of nothing doesn't step over it |
| Unix sockets | only what is sent under `SO_PASSCRED` has a sender; cycles of sockets in queues are collected; `splice` obeys its flag and keeps messages apart |
| figures | owners, timers and memory in listings; unbound sockets in `sockstat`; failed reassemblies and discards in `snmp`; rate, limits and disorder in `TCP_INFO`; strict dumps are narrowed |
| stops by name | a bound device that isn't the destination's, `connect` from a foreign address, stamps of sending on `lo`, `splice` at the urgent mark |

**Test.** `tests/guests/socket_corners.c` and `socket_endings.c`, and `tests/tests/sockets.rs`.

**Cost.** A few comparisons for each segment. Three of the stops were errors or silence before, and `absent` turns each into an error.

**Found by** the review that began this round of fixes.
