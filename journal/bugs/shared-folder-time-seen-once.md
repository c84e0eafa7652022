# A single look at a shared folder's time could miss another service's change

**How it showed.** A service that compared a shared folder's time with a file's, once, found it older than another service's change, and the run went on.

**Found by** a review of shared volumes.

**Cause.** Each copy noticed only that the time had stood still between two looks of its own.

**Fix.** Every look at a folder's time is recorded, and the verdict compares it with the others' changes, as for any other look. The kernel's own bookkeeping is gone.

**Test.** `a_single_look_misses_no_change_of_a_folders_time` in `tests/tests/volume_views.rs`.
