# A range that was allocated and never written counted as data

**How it showed.** A reader looked for the end of a preallocated log with `SEEK_HOLE`, and got the end of the file. The same went for a range that `FALLOC_FL_ZERO_RANGE` had cleared.

**Cause.** Every page that had a block was data.

**Fix.** As on ext4, such a page is a hole unless it is in the page cache. A buffered read, `readahead` or `POSIX_FADV_WILLNEED` puts it there, and `POSIX_FADV_DONTNEED`, `vm.drop_caches` or a power cut drops it.
On tmpfs a read leaves it a hole, but a second `fallocate` makes it data, which only the comparison with Linux showed. A page that a mapping may store into unseen is data, or a sparse copy would lose that store.
Zeroing installed blocks had also made them take room.

We read nothing ahead, and don't see a load through a mapping on the disk. Linux then has more pages in its cache, by an amount that depends on the device and on free memory.

**Test.** `unwritten_blocks_are_holes_as_on_ext4_and_tmpfs` in `room.rs`, which compares with a real ext4 before and after a power cut, and the two tests after it.

**Cost.** Each buffered read of a written file makes two more look-ups in sets of ranges.

**Found by** a trial as a new user.
