# Standard output was a pipe only to `fstat`

**How it showed.** `splice` from a file and `tee` gave `EINVAL`, and `vmsplice` and the two `fcntl`s for a pipe's size gave `EBADF`. A
program that chose its way of writing by `fstat` lost its output.

**Cause.** Those calls asked for a `Pipe`, and the output is another object.

**Fix.** They ask `OpenFile::is_pipe`, and take the output for a pipe that never fills.

**Test.** `tests/guests/file_output.c`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
