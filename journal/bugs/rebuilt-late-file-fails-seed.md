# A file that a build deleted and wrote again failed seeds for good

**Found by:** an independent test of [the fix for deleted files](touched-file-stops-sweep.md).

**How it showed.** A seed missed a file that no other had read, and the file was back before that seed ended. It and later seeds were stored as failed, and the store then refused the scenario.

**Cause.** To tell a deleted file from one that is hidden from guests, the sweep asked afterwards whether it existed. A listing that lacked the file wasn't looked at.

**Fix.** The sweep records at its start which files guests can see. A late seed that misses one, by its name or in a listing, stops the sweep with 2, and the same command goes on. So does the store's first seed, if the file is back when it ends, which a second test asked for. Files [beyond the first 4,096](backdated-link-mixes-builds.md) aren't recorded.

**Test.** `a_file_that_is_back_when_the_seed_that_missed_it_ends_fails_no_seed` and `a_file_that_is_away_only_while_the_first_seed_runs_fails_no_seed` in `tests/tests/odd_stores.rs`.

**Cost.** A few more calls for each listed file. Any deletion stops the sweep once, if a late seed is the first to list that folder.
