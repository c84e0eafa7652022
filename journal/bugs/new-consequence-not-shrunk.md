# `hunt --shrink` skipped a new failure that followed a known one

**How it showed.** The night's only new failure had no shrunk scenario.

**Cause.** A consequence was left to its cause, and a known cause is not shrunk.

**Fix.** A consequence is skipped only if its cause is new too.

**Test.** `a_new_failure_is_shrunk_though_it_follows_a_known_one` in `triage.rs`.

**Found by** an independent test of nightly hunts, as a lead from reading the code.
