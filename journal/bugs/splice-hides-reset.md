# `splice` took a reset for the end of the stream

**How it showed.** After a reset, `splice` gave the queued bytes and then a clean end, so Go's `io.Copy` passed a truncated stream on as whole.

**Cause.** It read the socket again after each piece. That read took the error, and the call, which had bytes to report, dropped it.

**Fix.** A source that is neither a file nor a pipe is read once in a call, for as much as it has and the pipe takes. That also keeps messages apart,
and whole above 64 KiB. At TCP's urgent mark, where Linux's `splice` gets stuck, the run stops by name.

**Test.** `tests/guests/socket_endings.c`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
