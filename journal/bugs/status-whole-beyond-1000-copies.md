# A large fleet was called whole after a blob had vanished

**Found by:** the promise check, with seed 8803, in an independent test.

**How it showed.** All copies of a fork's beginning were deleted beneath running shelves. Among 27,421 copies, `fleet status` still exited with 0 for 12 s.

**Cause.** The status looks at 1,000 sizes, and the rotation at 100 a second.

**Fix.** A shelf watches its folders with inotify. Once anybody else has deleted, moved or written to a copy, its next state shows another start, so none of its copies counts until it has been looked at again. The status probes each shelf first.
To look at every size for each status would take minutes in a fleet with millions.

**Where inotify sees nothing,** the status has every size checked again, and waits for that unless it finds a flaw first. That is so in a bucket, on any file system that isn't known to be local, and for a user who has no watches left.
A bucket's sizes come from 256 listings or more, and a shelf gives 1,000 in one answer. A copy that such an answer lacks gets a look of its own, so a bucket that may not be listed is only slower.
To say "whole as of the oldest look" was the other way, but disks are replaced on the word of the exit status.

**Test.** `the_status_misses_no_loss_among_many_copies` in `tests/tests/shelves/mending.rs`, and `the_status_misses_no_loss_among_many_objects_even_if_it_may_not_list_them` in `bucket.rs` beside it.

**Cost.** A shelf takes 257 watches. One touched file has all its shelf's sizes checked again, as one that was found missing already had. In a bucket, each status costs a request for each 1,000 copies, and takes as long as those do.
