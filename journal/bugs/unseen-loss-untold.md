# A sync succeeded after a loss that nobody had been told of

**How it showed.** After `syncfs` had lost a file's pages, a process that opened the file and synced it got 0, where Linux gives `EIO`. So did a
`sync_file_range` that waited, after any failed sync. A correct program then took lost data for saved.

**Cause.** A new open file description began at the file's count of errors, and not at those that had been reported. `sync_file_range` never looked.

**Fix.** Files and the disk share one model of `errseq_t`, which every wait for the device consults. A boot clears it.

**Test.** `a_loss_that_no_sync_of_the_file_has_reported_is_told_to_the_next_that_waits` in `disk_faults.rs`.

**Cost.** Nothing.

**Found by:** not recorded.
