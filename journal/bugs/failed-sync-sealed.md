# A frame whose sync had failed was sealed as durable

**How it showed.** A disk failed one write of a folder's journal, and recovered. Later sweeps passed, and after a clean reboot the journal was damaged.

**Cause.** Linux keeps such pages in its cache as clean, and the next sync succeeds without them. The next writer sealed them.

**Fix.** Under its lock, a writer writes again all that no seal covers, and then checks it. A reader that meets an unsealed frame syncs, drops the cache and reads it again. Threads that share a file count its failed syncs, since Linux tells only one of them. On Linux 7.3 such pages were seen to fail every read instead, until ext4 was mounted again. The journal then counts as damaged, since they might hold a seal, and `sweep --verify` mends it with no seed lost.

**Test.** `what_a_failed_sync_covered_is_written_again_before_it_is_sealed` in `tests/tests/damage.rs`, which covers the writer's half.

**Cost.** Frames of writers that race are written twice, and one process's syncs of a journal take turns. Not measured.

**Found by:** an independent test of what Tidelock assumes of disks and buckets.
