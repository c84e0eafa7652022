# A slow `sync`, `syncfs` or synchronous write saved later writes

**How it showed.** Under `slow_disk`, what other threads wrote while such a call waited survived every power cut. A group commit that confirmed too much passed.

**Cause.** Only syncs of single files took a copy of their pages when they began. The others had their whole effect after the wait.

**Fix.** `sync` and `syncfs` submit every dirty file, and write just that. A synchronous write goes to the page cache first, as on Linux, and then waits as a sync of its range does. `sync_file_range` and io_uring's ranged sync submit only their range. The commit at the end reaches only as far as the sync needs, so a directory's sync no longer saves later names.

**Test.** `slow_syncs::no_kind_of_sync_saves_what_is_written_while_it_waits` and `a_name_that_is_made_while_its_directorys_sync_waits_may_be_lost`.

**Cost.** A copy of all dirty pages for each slow `sync`, on a host that may crash. Not measured.

**Found by:** the author of the fix for single files.
