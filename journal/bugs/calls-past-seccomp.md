# Two syscalls reached the real kernel

**How it showed.** With `--no-fast-path`, or at a site that can't be patched, `uretprobe` raised `SIGILL` and `uprobe` returned the real kernel's error. Anywhere else they stop the run by name, so one seed had two digests.

**Cause.** Newer versions of Linux let these two past every seccomp filter.

**Fix.** Each real process also turns on syscall user dispatch, which comes before seccomp and makes no exception. Our first fix went on in silence if that was refused, as a container or `kernel.syscall_user_dispatch` can, and the calls then passed as before. Now that ends the attempt, and fails `doctor`, if a child that tries the two calls under a filter gets past it. We first went by the version, and missed an older Linux that had been given them.

**Test.** `calls_that_pass_every_seccomp_filter_are_trapped_too` in `processor.rs`, and `a_container_that_refuses_syscall_user_dispatch_is_named_if_that_matters` in `machines.rs`.

**Cost.** One more real call for each fork, of 0.4 µs, and under 0.1 µs for each real or trapped call. Neither showed in the CPU time of 2,000 forks (1.0 s) or of 300,000 trapped calls (0.8 s), in three runs each way. A new Linux that refuses dispatch can't be used. The child is made only after a refusal.

**Found by:** not recorded.
