# Hard links multiplied an old store's budget

**How it showed.** 64 names for one sparse file of 256 kB took `results` on a store of format 4 to 2 GB.

**Cause.** Each name got the file's whole budget, and 64 were read at once.

**Fix.** A file is read under only one of its names. Further names of a record are damage, since honest records all differ, and those of a layer add nothing. Links from outside the store, as a backup makes, don't matter.

**Test.** `a_file_of_an_old_store_is_read_under_only_one_of_its_names` in `tests/tests/multiplied.rs`.

**Cost.** None.

**Found by:** an independent test of the guards.
