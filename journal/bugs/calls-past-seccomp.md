# Two syscalls reached the real kernel

**How it showed.** With `--no-fast-path`, or at a site that can't be patched, `uretprobe` raised `SIGILL` and `uprobe` returned the real kernel's error. Anywhere else they stop the run by name, so one seed had two digests.

**Cause.** Newer versions of Linux let these two past every seccomp filter.

**Fix.** Each real process also turns on syscall user dispatch, which comes before seccomp and makes no exception. A Linux that lacks it lacks these calls too.

**Test.** `calls_that_pass_every_seccomp_filter_are_trapped_too` in `processor.rs`.

**Cost.** One more real call for each fork.
