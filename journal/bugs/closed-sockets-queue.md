# Closed sockets queued datagrams without bound

**How it showed.** A program that opened a socket for each datagram was never blocked and never lost one, until the run died of memory.

**Cause.** Only each socket's send buffer bounded the host's queue, and `close` forgot it.

**Fix.** The host counts what closed sockets have left waiting. While that is as much as 1,000 full datagrams take, new ones are dropped, and the
trace says `queue_full`. Open sockets alone still never lose one.

**Test.** `closed_sockets_leave_only_so_many_datagrams_waiting` in `crates/net/tests/net/links.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
