# Netlink kept every answer that nobody read

**How it showed.** A program that sent requests and never read could fill the host's memory. Linux drops what the buffer has no room for.

**Cause.** The queue of answers had no bound.

**Fix.** Beyond the receive buffer they are dropped, and the next read gives `ENOBUFS`.

**Test.** `tests/guests/socket_corners.c`.

**Cost.** Nothing.

**Found by:** not recorded.
