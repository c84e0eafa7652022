# The device seemed to hold the pages that a failed sync had lost

**How it showed.** Reads with `O_DIRECT`, or after `POSIX_FADV_DONTNEED`, showed them, so a careful program was misled and then blamed.

**Cause.** Reads knew only the page cache.

**Fix.** A file knows its lost pages. A direct read takes those from the device. A direct write, the advice and `vm.drop_caches` replace them in the cache.

**Test.** `lost_pages_show_only_until_they_are_dropped_and_never_to_direct_reads` in `disk_faults.rs`.

**Cost.** A host whose syncs may fail follows its device even if it never loses power, which takes a second copy of each changed file.

**Found by** the review that began this round of fixes.
