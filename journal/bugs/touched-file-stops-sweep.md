# A `touch` stopped a sweep, and a deleted file failed its seeds

**Found by:** an independent test of earlier fixes, and the deletion by the author of this one.

**How it showed.** A file that no seed had read yet was touched, or rebuilt with the same bytes, and the sweep ended with 2. If a build had deleted it, later seeds were stored as failed.

**Cause.** [Such a file](late-file-mixes-builds.md) was judged by its times, and a missing one has none.

**Fix.** A command first hashes the files in the scenario's folders, and compares a late file's bytes, or its absence, with that (`sweep/src/outset.rs`). The hashes never leave its memory. A folder may hold terabytes, so this ends at 4,096 entries and 128 MiB, and [times judge the rest](backdated-link-mixes-builds.md).

**Test.** `a_file_that_is_touched_or_rebuilt_as_it_was_stops_no_sweep` and `a_file_that_a_build_has_deleted_fails_no_seed` in `tests/tests/odd_stores.rs`.

**Cost.** A sweep or hunt reads up to 128 MiB more at its start.
