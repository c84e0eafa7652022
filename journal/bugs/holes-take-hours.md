# Holes took hours to check (K21)

**How it showed.** A run's folder of a few KB with a file of some TB of holes kept `verify` and `replay` busy for hours.

**Cause.** A file's checksum was BLAKE3 of all its bytes, in which no two chunks of zeros hash alike.

**Fix.** In `hosts/`, each aligned MiB of zeros is counted instead, whether or not it is a hole. Other files, and those of older runs, are
hashed only up to 16 GiB and 128 times the room that they take. To limit the holes in `hosts/` too would have cut the files of large honest runs.
Inputs keep their plain hashes, and those of a run that was not made here may have 64 GiB of holes between them.

**Test.** `confinement.rs`: `holes_in_a_run_take_no_time_to_check`, `a_run_with_holes_is_the_same_after_a_store`; and the one in `trace/src/checksum.rs`.

**Cost.** Runs have format 4, which older builds refuse. Format 3 is still read, unless it has more holes than that. Such a file's checksum is not
what `b3sum` prints, so a replay of an older run says that the file differs. A run from elsewhere with more holes in its inputs needs `bundle --allow-files` first.

**Found by** the review that began this round of fixes (K21), among the problems that were already recorded.
