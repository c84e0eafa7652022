# A run with many files could be called stored after a write had failed

**How it showed.** By taking out each sync in turn, to see whether `tests/tests/power_cut/` notices. It missed some.

**Cause.** A run with over 256 files was synced by one `syncfs`, which doesn't tell of a failed write that another program's `syncfs` has met first. Only
a file's own sync does. And nothing recorded the syncs of a listing, of `store plan`, or of a node's first start.

**Fix.** Each file is synced as well. The test's disk no longer takes `syncfs` as a word for any bytes.

**Tests.** All of `tests/tests/power_cut/`, which has two new ones: for a listing, and for a plan and a node's mark.

**Cost.** One `fsync` of a clean file for each of a large run's files.

**Found by:** not recorded.
