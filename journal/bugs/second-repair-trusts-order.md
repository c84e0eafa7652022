# A second repair left expired runs without their files

**How it showed.** A repair restored a damaged list of files, the runs expired, and the restored list rotted too. The second `sweep --verify` and `verify` exited with 0, and `fetch` then branded each seed NONDETERMINISTIC for good.

**Cause.** A repair trusted every result before the first damage, since its layers must have come before it. But a repair appends the layers that it restores, after the results that rest on them.

**Fix.** No result that has had a trace is trusted for its place in the journal: either a trace shows its view, or one run of that view is made again. Putting restored layers in the first gap would have kept the order, but not for those that a later run restores. Screened results before the damage are still kept, or any rot would have them all made again. One of those rests on a restored layer only if a trace had its view, and that trace's result guards it.

**Test.** `expired_runs_outlast_a_list_of_files_that_a_repair_has_restored` in `tests/tests/damage.rs`.

**Cost.** After any damage to a journal, one run and one trace for each view that only expired runs have.

**Found by:** an independent test of the stores' repair.
