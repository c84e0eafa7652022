# A page's loan to a pipe ended at `mremap`, and at a `fork` that left the page out

**How it showed.** After [`vmsplice`](vmsplice-copied.md), a store was not seen by the pipe's reader if the page had been moved, or if the process had forked with `MADV_DONTFORK` on it. Linux shows it.

**Cause.** A move counted as an unmapping, and a `fork` ended all loans.

**Fix.** A loan moves with its page, and outlasts a `fork` whose child doesn't get the page.

**Test.** `lent_memory_moved_or_withheld` in `tests/guests/file_splice.c`.

**Cost.** Nothing.

**Found by:** not recorded.
