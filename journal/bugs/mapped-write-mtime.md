# Stores through a mapping moved no times

**How it showed.** `cp -u` kept a stale backup.

**Cause.** Nothing looked for stores.

**Fix.** At first a digest of the file's pages was compared at each `stat`, sync and last `close`. That [dated stores late](store-dated-late.md), and now clean pages are protected, as in Linux.

**Test.** The guest `memory_stores.c`.

**Found by** the review that began this round of fixes.
