# Two corners of the pages that `vmsplice` lends

**How it showed.** A process lent a private page, and then `recv` with `MSG_WAITALL` stored part of a message there and waited. On Linux the pipe's reader gets the new bytes, and here it got the old.
And if a lent page was the private copy of a file's page, and the file was truncated and written again, the reader got the new bytes here, and the old on Linux.

**Cause.** [The pipe's copies](vmsplice-copied.md) were renewed when the lender entered the kernel, and not when a call of its own had stored. A truncation ended only the loans of shared pages.

**Fix.** They are renewed after each attempt at a call too. A truncation ends the loans of all pages that it takes out of a mapping, and so the pins of io_uring's registered buffers.

**Test.** `stored_by_a_call_that_waits` and `mappings` in `tests/guests/file_lending.c`.

**Cost.** While private pages are lent, each call copies them twice.

**Found by:** not recorded.
