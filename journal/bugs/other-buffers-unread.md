# A forbidden line in Perl's or musl's buffer passed

**How it showed.** A Perl server printed a forbidden line and ran on. The line never left its buffer, and `must_not_print` passed.

**Cause.** Only the buffers of glibc and CPython can be read.

**Fix.** A host records each process that has asked whether its stdout is a terminal, has no buffer that can be read, has made fewer than three short writes, and ends without an exit. A control gives those programs a terminal, so that they flush. A forbidden line there leaves the check in doubt. The run itself never has that terminal, so the check changes no program.

**What is left.** A log file's buffer is missed, as is one that no terminal flushes, such as Go's `bufio`.

**Test.** `unflushed::a_line_in_another_buffer_is_found_by_a_control_with_a_terminal`, and `planted.rs`.

**Cost.** Such a run is made twice. It has a new event, and so a new digest.

**Found by** an independent review of the known issues.
