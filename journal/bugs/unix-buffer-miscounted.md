# Unix sockets held other numbers of messages than on Linux

**How it showed.** A socket took 121 writes of 1,000 bytes where Linux takes 93, and 246 of 100 bytes where it takes 278.

**Cause.** A message was charged its length plus 768 bytes.

**Fix.** It is charged the `truesize` that Linux 6.1 gives it.

**Test.** The guest `socket_buffer_sizes`, for lengths up to 200 kB on all three kinds of socket.

**Cost.** None.

**Found by:** an independent test of real programs.
