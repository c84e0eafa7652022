# Four more small answers of sockets were not Linux's

**How it showed.** Probes between two hosts, beside two network namespaces.

**Cause and fix.** Each was a rule that we lacked. `recvmmsg` gives a pending error before the data. A blocking `connect` that runs out of time on an earlier call's
handshake gives `EALREADY`. `SO_RCVLOWAT` is at most half of a buffer whose size was set. `TCP_INQ` counts the peer's FIN, and not one's own `shutdown`.

**Test.** `waiting` in `tests/guests/socket_corners.c`, and `resets` in `socket_endings.c`.

**Cost.** Nothing.

**Found by:** not recorded.
