# A copy of a store that was made of hard links shared the original's queue

**How it showed.** After `cp -al`, a sweep of the copy with `--queue` sent its jobs to the original's workers. They stored those seeds in the original, and the copy's submitter waited.

**Cause.** A queue is [named after the inode of the store's head](copy-verified-unread.md), which a hard link shares.

**Fix** (`Store::imprint`). The name covers the inode of the store's folder too.

**Test.** `the_workers_of_a_store_take_no_jobs_of_a_copy_that_is_made_of_hard_links` in `tests/tests/workers.rs`.

**Cost.** A store whose files are moved into another folder gets a new queue, as a copy does.

**Found by** an independent tester who acted as the store's operator.
