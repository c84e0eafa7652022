# An undecided seed is stored as a pass

**How it shows.** Under `--keep-failing-only` or `--screen`, it is `screened`, has no trace, and `fetch` says that it passed.

**Cause.** A trace was kept for a failure, and undecided is none.

**Fix.** A trace is kept for every run that has not passed.

**Test.** `an_undecided_seed_keeps_its_trace_where_passes_do_not` in `owed_runs.rs`.

**Cost.** The room for those traces.

**Found by:** an independent test of hunts.
