# The directory of a reaped process still had its entries, and other corners of `/proc`

**How it showed.** A program that holds `/proc/PID` open learns from `openat` that the process is gone. Here that worked for ever. A zombie's `status` had rows about its memory, a name in `status` was escaped wrongly,
`SEEK_END` worked where Linux refuses it and `ftruncate` the reverse, and a timer's `fdinfo` had the wrong clock and no flags.

**Cause.** Nobody had compared these.

**Fix.** Each gives Linux's answer.

**Test.** `ended_process` and `ends_and_timers` in `tests/guests/files_proc_entries.c`.

**Cost.** Nothing.

**Found by:** not recorded.
