# A random series hid the errnos of `splice`

**How it showed.** `file_medley` (K53) turned `EBADF` and `ESPIPE` into `EINVAL`, and made no transfer of no bytes or on an `O_PATH`
descriptor.

**Cause.** `splice`, `sendfile` and `copy_file_range` made their checks in another order than Linux.

**Fix.** They make them in Linux's order, and those detours are gone. The series still reads a pipe before the file that fed it can change,
since our pipes hold copies.

**Test.** `tests/guests/file_medley.c`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K53).
