# Small differences that the Linux Test Project found

**How it showed.** Wrong errnos (K83) from `clock_nanosleep` on the thread's CPU clock, `F_SETPIPE_SZ` beyond 2 GiB, `io_cancel`,
`mq_notify` and `mincore`, `EPROTO` for `MCAST_JOIN_GROUP` on TCP, and no lines in `/proc` for inotify's watches or for locked memory.

**Cause.** Checks were missing, or in another order.

**Fix.** Each gives Linux's answer, but for the group, which stops the run by name. `name_to_handle_at` rightly answers as a file system
that can't be exported, and `mincore` still calls every page resident.

**Test.** `tests/guests/task_corners.c` and `file_output.c`, and `rare_requests_that_we_cannot_obey_stop_the_host_by_name`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K83).
