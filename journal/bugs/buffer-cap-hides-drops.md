# Socket buffers could be twenty times as large as on Linux 6.1

**How it showed.** A receiver that asked for a large `SO_RCVBUF` kept all of a burst of 2,000 datagrams. Linux 6.1 keeps 185.

**Cause.** `rmem_max` and `wmem_max` were 4 MiB, as on much later kernels.

**Fix.** Both are 212,992. A host that needs more raises them as root, as it would on Linux.

**Test.** The guest `socket_buffer_sizes`. Its `.linux` file is from Debian's 6.1.

**Cost.** A program that sets its own TCP buffers now gets less throughput on a long path, as on Linux.

**Found by:** an independent test of the kernel.
