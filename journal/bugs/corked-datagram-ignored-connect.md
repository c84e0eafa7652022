# A corked datagram kept its destination through `connect`

**How it showed.** In `socket_random`, on Linux 6.18, a datagram reached another socket than in Tidelock.

**Cause.** On 6.1 and 6.18, a `connect` over IPv4 redirects the datagram that `MSG_MORE` or `UDP_CORK` is holding. We kept its first destination, and had compared only with Linux 7.3.

**Fix.** That `connect` gives the held datagram its source and destination. IPv6 keeps the first, as on Linux.

**Test.** `socket_corked_connect`, whose `.linux` file is from Debian's 6.1.0-61. `socket_random` keeps its seeds and its calls. On a kernel that differs here, Tidelock's output is compared with the checksum of 6.18's.

**Cost.** One test for each `connect` of a datagram socket; not measured.

**Found by:** the conformance tests on another kernel.
