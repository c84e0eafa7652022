# No command repaired a hunt's branch

`sweep --verify` passed over a branch whose trace had rotted, and couldn't restore an input that only a branch had read. This is half of K14.

**Cause.** It looked only at the plain runs of its seeds, and a layer named only the seed that had read its files.

**Fix.** It reads every run, and makes each damaged one again. A layer names the branch. The other half of K14 is
[rotten-trace-finished](rotten-trace-finished.md).

**Test.** `a_branch_and_an_input_that_only_it_has_read_are_repaired` in `tests/tests/stores.rs`.

**Cost.** A new field in layers. The totals of `sweep --verify` include the runs that it has repaired.

**Found by** the review that began this round of fixes.
