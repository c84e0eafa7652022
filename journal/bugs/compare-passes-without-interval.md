# A figure with no interval passed `compare`

**How it showed.** A figure that 6 of 20 seeds had was 50 times as large in each, and `--fail-on-difference` exited with 0.

**Cause.** Only the least number of seeds made a figure undecided, but the table's threshold can leave more seeds than that with an infinite interval.

**Fix.** A figure is undecided exactly if its margin is infinite.

**Test.** `a_figure_with_no_bound_on_its_difference_is_undecided` in `tests/tests/compare.rs`.

**Cost.** Such a comparison needs more seeds.

**Found by** an independent test of the project's assumptions.
