# A large mapped file lost nothing in a failed sync

**How it showed.** A program that trusted a second sync passed (K18).

**Cause.** All of the file's pages were watched for stores, and beyond 1,024 runs the watch was given up in silence.

**Fix.** The watch on a lost page is never given up. At first over 16,384 runs of them stopped the run by name. Now [all clean pages are watched](store-dated-late.md), and there is no limit.

**Test.** `scattered_stores_save_no_other_lost_pages` in `disk_faults.rs`.

**Found by** the review that began this round of fixes.
