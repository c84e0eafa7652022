# Sixteen flags, limits and entries were refused or ignored in silence

**How it showed.** `lsattr` got `ENOTTY`, a child didn't inherit `oom_score_adj`, `fdinfo` and `status` lacked lines, `chmod` of a terminal
or a pipe was forgotten, `CLONE_FILES` and `CLONE_SYSVSEM` shared no locks and no undo list, `RLIMIT_MSGQUEUE` bound nobody, and several bad
arguments were accepted. One was an address at which io_uring keeps the kernel's own copy of an argument.

**Cause.** Each had been left out, with no stop by name.

**Fix.** Each gives Linux's answer. Record locks belong to a table of descriptors, and `SEM_UNDO` to a list that processes may share. A
terminal keeps its inode. The flags of `chattr` that would change how a file is written stop the run by name.

**Test.** `tests/guests/task_corners.c`, `files_flags.c`, `files_holders.c`, `file_output.c`, `file_terminal.c` and `io_uring_corners.c`.

**Cost.** The trace has all five arguments of `prctl`. Digests change.

**Found by** the review that began this round of fixes.
