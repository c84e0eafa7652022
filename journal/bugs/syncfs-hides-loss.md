# `syncfs` hid a failed sync

**How it showed.** It returned 0 after another descriptor's sync had dropped the pages, and `failed_sync` never struck it.

**Cause.** Only files counted their errors.

**Fix.** The disk counts them too, like Linux's superblock, and each open file description is told once. The fault strikes `syncfs` as it would a sync of each written file.

**Test.** `syncfs_fails_like_a_sync_and_tells_each_open_file_once_of_any_other_that_has` in `disk_faults.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
