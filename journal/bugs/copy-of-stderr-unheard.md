# What `perror` wrote was unheard

**How it showed.** A server that gave up with `perror` and `exit(1)` on a full disk was blamed for not naming the error, behind `script -c … > /dev/null` or with `2<> /dev/null`.

**Cause.** If stderr is open for reading too, glibc's `perror` writes to a `dup` of it. Only descriptor 2 was heard.

**Fix.** Any descriptor but 1 that is the same open file as 2 is stderr. That replaces a special case for io_uring.

**Test.** `entry_points::what_goes_to_a_copy_of_stderr_is_heard`.

**Cost.** One more look into the table of descriptors for each write. Not measured.

**Found by:** an independent test of verdicts.
