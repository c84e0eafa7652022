# Fourteen wrong answers that the limits only admitted

**How it showed.** `ps` missed the title that a server had set, a process's peak memory was zero, anybody could read another's environment,
`mlock` had no limit, `execve` broke no lease, a closed ring stopped though it was mapped, and a terminal ignored three flags. Besides,
`/proc/locks` had no leases, and `adjtimex`'s greatest error never grew.

**Cause.** The kernel reaches only its caller's memory, and the rest had been left out.

**Fix.** A read of another's `cmdline` or `environ` blocks while the strings are fetched in that process. Private entries of `/proc/PID`
follow `ptrace_may_access`. A mapping holds its ring open, and delays `IN_DELETE_SELF`. Code whose file has a writable shared mapping is not
a patched copy. A program that is cut short is killed. `ECHOPRT`, and a call's pointer below all that a stack has grown to, stop the run by
name.

**Test.** `tests/guests/task_corners.c`, `files_holders.c`, `file_terminal.c` and `io_uring_corners.c`, which also shows that a refused `mmap` holds no ring open, as it did in the first fix; `the_list_of_locks_has_leases`,
`the_greatest_error_that_a_daemon_has_set_grows` and `rare_requests_that_we_cannot_obey_stop_the_host_by_name`.

**Cost.** `RLIMIT_MEMLOCK` starts unlimited and not at 8 MiB: a scenario has no way to raise it, and a server that locks its memory must go
on starting. Reading another's `cmdline` takes two switches of real process.

**Found by** the review that began this round of fixes.
