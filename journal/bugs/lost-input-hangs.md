# A damaged input made a sweep with workers hang

Workers put the job back for ever, and the submitter said nothing.

**Cause.** Both took damage for something that may pass, and the worker told nobody.

**Fix.** The worker's heartbeat names the object. The submitter reads it, and if it is damaged or missing, ends as a sweep on one machine does.

**Test.** `a_damaged_input_that_workers_need_ends_the_sweep_by_its_name` in `tests/tests/workers.rs`.

**Cost.** A new field in heartbeats.

**Found by** the review that began this round of fixes.
