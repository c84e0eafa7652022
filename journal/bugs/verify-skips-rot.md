# `sweep --verify` found a rotten trace, and reported its seed as passed

With a queue, or after a failed attempt, the seed was queued and never run again. The sweep exited with 0.

**Cause.** Only the submitter's memory knew of the damage. The worker took a quick look, which trusts a trace's size and time, and so did the
submitter's next read.

**Fix.** What a thorough check finds is stored as a record that names the damaged object. No later reader counts that copy, however quickly it looks.

**Test.** `a_rotten_trace_is_made_again_by_a_worker` in `tests/tests/workers.rs`.
`a_rotten_trace_is_made_again_though_its_seed_once_had_a_failed_attempt` in `tests/tests/stores.rs`.

**Cost.** A new kind of record. `--verify` reads the whole store, and not only its `--seeds`.

**Found by** the review that began this round of fixes.
