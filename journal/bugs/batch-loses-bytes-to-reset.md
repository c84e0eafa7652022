# `recvmmsg` lost the bytes that it had taken, when a reset came while it waited

**How it showed.** Under `MSG_WAITALL` it took four bytes and waited for four more, which came with a reset. Linux gives all eight. We gave `ECONNRESET`, and the first four were gone.

**Cause.** [An earlier fix](waiting-corners.md) looked for a pending error at every attempt. Linux looks once, as the call begins.

**Fix.** Only the first attempt looks.

**Test.** `resets` in `tests/guests/socket_endings.c`.

**Cost.** Nothing.

**Found by:** not recorded.
