# `SIOCOUTQ` was 0 after a disconnect

**How it showed.** After `connect` to `AF_UNSPEC` Linux gives about 65,538, and after a refused `connect` 3. So a loop that waits for 0 ended here, and never does there.

**Cause.** Linux skips the peer's widest window and two more sequence numbers, and counts them as written. We forgot the connection.

**Fix.** The socket keeps those counts, for `SIOCOUTQNSD` too, until it connects. A refused SYN counts as soon as it is refused. The window is our model's, so that figure is only near Linux's.

**Test.** `owed_bytes` in `tests/guests/socket_endings.c`.

**Cost.** Eight bytes a socket.

**Found by:** not recorded.
