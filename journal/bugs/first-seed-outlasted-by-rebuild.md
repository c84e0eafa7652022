# A file that stayed away for the whole first seed failed a sweep

**How it showed.** A build removed a file during a sweep's first seed, and it was still away when that ended. All seeds were stored as failed, and the store later refused the same command.

**Cause.** [The check of the first seed](rebuilt-late-file-fails-seed.md) noticed only a missing file that was back by its end.

**Fix.** The first seed is refused for any file that was there at the outset, as later seeds are. The same command then goes on, with or without the file.

**Test.** `a_file_that_stays_away_beyond_the_first_seed_fails_no_seed` in `odd_stores.rs`.

**Found by:** an independent test of earlier fixes.
