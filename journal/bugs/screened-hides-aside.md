# A seed that had a result hid that it was set aside

A sweep that was to store a screened seed's trace, or to run a seed twice, gave up on it in silence, and exited with 0.

**Cause.** The status asked only whether a seed had a result, and not whether it had what this sweep wanted.

**Fix.** Such a seed is listed as set aside, with the reason, and gives exit status 4.

**Test.** `a_seed_that_gets_no_trace_or_no_rerun_is_named_though_it_has_a_result` in `tests/tests/sweep.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
