# A steady workload left `reached` undecided

**How it showed.** With `reached: 100%..` and no `within`, 37 of 80 runs of a correct system were undecided, and 19 of 20 where delays were exponential.

**Cause.** A span counted as [overdue](excused-spans-pass-reached.md) once it was older than the median. Half of all spans get so old, so a steady workload has some when the run ends.

**Fix.** A span is overdue if it is older than the slowest sample within ten medians. One outlier still excuses nothing. Then 1 of those 80 runs is undecided, where one message in a hundred takes 20 medians. That needs `within`.

The slowest sample before a wide gap was weighed. But a partition under a steady workload gives samples of every length up to its own, so it leaves no gap.

**Test.** `spans_that_a_steady_workload_has_under_way_at_the_end_are_not_overdue` in `tests/tests/measures.rs`.

**Found by** an independent test of the verdicts.
