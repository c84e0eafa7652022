# A run with many names fitted its budget, and its replay didn't

**How it showed.** 150,000 temporary names in a bound folder passed within 300 MiB, and each replay exited with 4.

**Cause.** The replay holds the original's manifest, which lists every name, and had a fixed 64 MiB for that.

**Fix.** What the process holds before the replay begins is added to the budget. `coverage` and `shell` get a replay's budget too.

**Test.** `the_originals_manifest_does_not_count_against_a_replays_memory` in `tests/tests/reused_runs.rs`.

**Cost.** A name still costs some kB.

**Found by:** an independent test of the kernel.
