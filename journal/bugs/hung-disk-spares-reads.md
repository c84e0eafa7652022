# A hung disk served reads that no cache could have had

**How it showed.** A server that had just been rebooted read its whole 8 MiB file at once under `hung_disk`. No fault could slow a read, or a recovery.

**Cause.** Every file is in memory, and nothing recorded which of its pages Linux would have had to fetch.

**Fix.** A written file's pages are *cold* after a reboot, and its clean pages after advice or `evict` has dropped them. A read of a cold page waits for the device as a direct one does, and reads ahead.

**Test.** `a_hung_disk_holds_up_the_reads_that_miss_the_page_cache` in `rarer_faults.rs`.

**Cost.** Digests change where a slow or hung disk follows a reboot. Mapped files and directories still never wait.

**Found by** a trial as a new user.
