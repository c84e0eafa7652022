# Collapsing or inserting a range gave and took blocks by what the pages held

**How it showed.** 500 hosts made random changes to a file, among power cuts, torn writes and failed syncs. 16 of them ended with another file if they had read it first than if they read it last.

**Cause.** `FALLOC_FL_COLLAPSE_RANGE` and `FALLOC_FL_INSERT_RANGE` rewrote the rest of the file in pieces of 64 KiB, and skipped those that were all zeros. So a page of zeros, written or only allocated,
got a written block if its piece had other bytes, and none if not. Unread bytes aren't in any piece, which is how reading mattered. Whether a page has a written block decides what a power cut can do to a later write.
ext4 only renumbers blocks.

**Fix.** A shift moves each page's block, written or only allocated, whatever the page holds. After a power cut the page cache takes that difference from the device.

**Test.** `unread_bytes_fare_as_others_do_on_a_failing_disk` in `tests/tests/unread.rs`, which shifts at random among the faults.

**Cost.** A run that shifts a file with pages of zeros can have another digest.

**Found by** a random test; whose is not recorded.
