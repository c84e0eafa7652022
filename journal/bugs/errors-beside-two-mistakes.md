# Three more calls gave another error than Linux

**How it showed.** `FICLONE` onto what is no regular file gave `ENOTTY`. A `send` on a Unix stream ignored the `EFAULT` that `recvmmsg` had kept. `io_submit` of a write to a directory gave `EINVAL`, and not `EBADF`.

**Found by** an independent tester of [the fix before it](two-mistakes-one-errno.md).

**Cause.** Only regular files knew the ioctls that Linux answers for any inode. Only a sender that had blocked looked for an error. `io_submit` looked at the descriptor's mode too late.

**Fix.** `FICLONE`, `FICLONERANGE` and `FS_IOC_FIEMAP` are answered for any inode, and the two checks are in Linux's order.

**Test.** The guests `files_two_mistakes` and `socket_batch_fault`.

**Cost.** Digests change for programs that make these mistakes.
