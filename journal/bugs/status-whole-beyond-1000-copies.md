# A large fleet was called whole after a blob had vanished

**Found by:** the promise check, with seed 8803, in an independent test.

**How it showed.** All copies of a fork's beginning were deleted beneath running shelves. Among 27,421 copies, `fleet status` still exited with 0 for 12 s.

**Cause.** The status looks at 1,000 sizes, and the rotation at 100 a second.

**Fix.** A shelf watches its folders with inotify. Once anybody else has deleted, moved or written to a copy, its next state shows another start, so none of its copies counts until it has been looked at again. The status probes each shelf first.
To look at every size for each status would take minutes in a fleet with millions.

**Still open** where inotify sees nothing: in a bucket, on a network's file system that another machine changes, and for a user who has no watches left, of which the shelf warns. Nothing was tried for those.

**Test.** `the_status_misses_no_loss_among_many_copies` in `tests/tests/shelves/mending.rs`.

**Cost.** A shelf takes 257 watches. One touched file has all its shelf's sizes checked again, as one that was found missing already had.
