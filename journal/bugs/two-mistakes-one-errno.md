# Four calls gave another error than Linux

**How it showed.** `vmsplice` on what is no pipe gave `EBADF` even for a bad or an empty range. `io_submit` gave `EINVAL` for a negative offset even with a bad buffer or a descriptor of the wrong mode.
`FICLONE` and `FICLONERANGE` gave `EOPNOTSUPP` whatever the descriptors. `recvmmsg` forgot an `EFAULT` that came after its first message.

**Cause.** The checks were in another order than Linux's, or missing, and a socket kept only errors of the network.

**Fix.** They are in Linux's order, and Unix and IP sockets keep `EFAULT` for the next call.

**Test.** The guests `files_two_mistakes` and `socket_batch_fault`.

**Cost.** None.

**Found by:** not recorded.
