# A file that had been mapped reported no holes

**How it showed.** `cp` and `tar` expanded an all but empty database.

**Cause.** Stores go unseen, so every page was taken for data.

**Fix.** `filesystem/stored.rs` has one map of a file's pages. Before a guest is shown it, the pages that aren't all zeros are added.

**Test.** The guest `memory_stores.c`.

**Cost.** `stat` and `SEEK_DATA` of a file with a writable mapping read all its data. Stored pages now count towards the host's 4 GiB.

**Found by** the review that began this round of fixes.
