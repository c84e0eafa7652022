# A screened seed that waited for a file was run without end

**Found by:** a review of the code of sweeps.

**How it showed.** Only with a made-up simulator: the exact run of a screened seed looked at a path that the bundle lacked, and was handed out again at once.

**Cause.** A seed with any result didn't count as waiting.

**Fix.** It does while that result is not exact. The submitter then supplies the file, or names the seed and exits with 4.

**Test.** `a_screened_seed_whose_exact_run_lacks_a_file_is_not_run_without_end` in `crates/sweep/src/tests/waits.rs`.

**Cost.** None.
