# `SOCK_SEQPACKET` raised `SIGPIPE`

**How it showed.** A write to such a Unix socket whose peer had gone killed the writer. Linux gives only `EPIPE`.

**Cause.** The signal was raised for every socket that has connections.

**Fix.** It is raised for streams only.

**Test.** `tests/guests/socket_endings.c`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
