# A shelf missed a file that was moved over a copy

**Found by** a review of the code.

**How it showed.** `mv other COPY` replaced both copies of a blob among 10,000, and `fleet status` said whole.

**Cause.** The shelf's inotify watch had `MOVED_FROM`, but not `MOVED_TO`, and a rename over a file reports no deletion.

**Fix.** It watches both. The shelf's own writes end in such a rename, so it notes each name beforehand, as it does for its own deletions. `rsync` restores files in that way too, and now has the shelf's sizes checked again.

**Test.** `the_status_misses_no_copy_that_another_file_has_replaced` in `tests/tests/shelves/mending.rs`.

**Cost.** One event for each write.
