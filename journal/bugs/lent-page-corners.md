# Open: two corners of the pages that `vmsplice` lends

**How it shows.** A process lends a private page, and then `recv` with `MSG_WAITALL` stores part of a message there and waits. On Linux the pipe's reader gets the new bytes, and here the old.
And if a lent page is the private copy of a file's page, and the file is truncated and written again, the reader gets the new bytes here, and the old on Linux.

**Cause.** [The pipe's copies](vmsplice-copied.md) are renewed when the lender enters the kernel, and not when a call of its own has stored. A truncation ends only the loans of shared pages.

**Tried.** Nothing was built. Left to try: renew the copies whenever a call begins to wait, and end the loans in each address space that maps a truncated file.

**Test.** [The script](../../tests/known_bugs/linux/lent-page-corners/run.sh).
