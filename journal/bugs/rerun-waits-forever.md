# A rerun that looked at a new path was queued for ever

The sweep never ended, or a later try agreed by luck and confirmed the seed.

**Cause.** The rerun was recorded as waiting, and nobody supplies a run that has a result.

**Fix.** The bundle has all that a run looked at before that run has a result. So a second run that asks for more has taken another path, and its
record makes the seed NONDETERMINISTIC.

**Test.** `a_rerun_that_looks_at_a_new_path_is_nondeterministic` in `crates/sweep`.

**Cost.** A new kind of record. The second run has no digest, so only the first can be fetched; the worker's log names the path.

**Found by** the review that began this round of fixes.
