# A TCP socket could listen after it had connected

**How it showed.** After a refused `connect`, `listen` on the same socket worked. Linux 7.3 and Debian's 6.1.0-61 both give `EINVAL`.
They also give it to `connect` on a socket that has ever listened.

**Cause.** A socket that was disconnected forgot what it had been.

**Fix.** It keeps its role for life. A `connect` that fails before its SYN, and a `listen` that fails, give it none.

**Test.** `a_socket_that_has_connected_never_listens_nor_the_reverse` in `crates/net/tests/net/sockets.rs`. No guest compares this, since we can't say that every Linux agrees. It fails on the code before the fix.

**Cost.** Nothing.

**Found by:** not recorded.
