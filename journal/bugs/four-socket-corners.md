# Four small differences of sockets from Linux's

**How it showed.** No socket showed `POLLWRBAND`, an accepted one inherited `SO_PRIORITY`, an ICMP error had no type of service, and a datagram of over 64 KiB left nothing in IPv6's error queue.

**Cause.** No guest had compared them.

**Fix.** Each is as on Linux.

**Test.** The guest `socket_bands_and_errors.c`.

**Cost.** None.

**Found by:** an independent test of sockets.
