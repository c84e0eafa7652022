# `MSG_WAITALL` gave up on data that had arrived

**How it showed.** A read that had its first part returned it alone if the rest came together with a reset.

**Cause.** The loop that receives from a stream looked for an error before it looked for data.

**Fix.** It takes what is queued first. An error that cuts the read short is put back for the next call on TCP, and forgotten on a Unix stream, both
as on Linux. `recvmmsg` puts its error back in the same way.

**Test.** `tests/guests/socket_endings.c`, and `socket_random.c`, which no longer steers round the Unix case.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
