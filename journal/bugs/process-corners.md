# Rare requests got another answer than on Linux

**How it showed.** Guests that were written to attack the fixes in [admitted-corners](admitted-corners.md) differed from Linux 7.3 in some twenty-five
small ways, with no named error. None changed or lost a byte of a transfer.

**Cause.** Each was left out.

**Fix and tests.** Each guest differs from Linux without the fix.

| what now is as on Linux | guest |
|---|---|
| which files can be spliced, take `RWF_NOWAIT`, or can be read by `io_submit` (`Facility`) | `files_facilities` |
| a written `timerslack_ns`; `fsync` in `/sys` | `files_facilities` |
| the owners and modes in `/proc/PID`; its files for a zombie and for a reaped process; a title that has been unmapped | `files_facilities`, `files_of_zombies` |
| waiters in `/proc/locks`; a lease or a late watch on a file that is mapped; a message queue's size and mode | `files_facilities` |
| `RLIMIT_SIGPENDING` counts a user's signals and timers; a forged timer's signal is left alone | `programs/root_corners.c` |
| `AT_SECURE` when `execve` changes the effective id; a length for `mlock` that wraps round | `programs/root_corners.c` |
| a malformed segment kills in `execve`; a program that is cut short runs until it needs what is missing; `EIO` for a cut linker or name of one | `memory_loader` |
| [a lowered limit on the stack, and growth up to a guard](stack-grows-ahead.md) | `memory_growing_stack` |
| an unknown registration, and a registered buffer beyond the end of its file | `io_uring_waiting` |
| echo stays held back after `TCOON`, until the next write, echo or start key; the sender of `TIOCNOTTY`'s signals | `file_terminal` |

A registered buffer in a shared mapping of a file on the disk gives `EFAULT`, as on ext4. No guest has that, since it depends on the file system that the test runs in.

**Cost.** A queued real-time signal, `tgkill` and `timer_create` count through the host's threads. A process that has changed its user can no longer write its own `/proc` settings, as on Linux.

**Found by** an attack on the fixes in [admitted-corners](admitted-corners.md).
