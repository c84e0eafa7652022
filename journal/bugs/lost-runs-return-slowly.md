# Lost runs came back too slowly, and the promise check never ended

**How it showed.** Two of three shelves were emptied, and 9,589 runs took 590 s to be made again, where the check allows 300. The status counted 141,604 queued runs. Twice `fetch` was blamed for naming one missing copy, and the judge had not ended after 39 minutes.

**Cause.** A job's size came from what its order lacked when it was opened, which for repairs was nothing. So each lost run paid for a blob, a commit and a call of its own. A run that had once waited for a file or been taken over also went alone, and ended the job before it. The status counted a run once for each order. When the fleet was stuck, the check made no plain runs, without which the judge can't tell which run a `fetch` meant. And the judge compared every run with every listing.

**Fix.** Lost runs are cut into two jobs for each run that the workers can make at once, within a job's usual time and size (`dispatch/src/size.rs`), and only a failed attempt keeps one alone. The status counts each run once. `fetch` says that the seed is lost when every copy has failed it. The check stops its clients and makes the plain runs in any case, and its judge looks again only at seeds that have changed or were not in order. No limit was changed.

**Test.** `many_lost_runs_are_counted_once_and_made_again_in_few_jobs` in `crates/sweep/src/tests/dispatch/recovery.rs`, `fetch_calls_a_run_lost_if_no_copy_is_left` in `tests/tests/workers/recovery.rs`, and [that seed again](../promise-checks.md).

**Cost.** None known. With both shelves emptied, four workers on a busy machine made 3,000 short runs again in 30 s and 35 blobs, where they took 50 s and 3,000. To sweep them had taken 25 s.

**Found by:** the promise check, with seed 8803.
