# Open: a repair that keeps only failures doesn't bring back a run whose record is damaged

**How it shows.** Under random damage, finished seeds were only screened after `sweep --verify --keep-failing-only`, and `fetch` refused them. `verify` passed once `collect` had run. Their verdicts were right.

**Cause.** [A run that has had a trace needs one under any policy](repair-only-screens.md), but only its record says that it had one.

**Tried.** Nothing yet. A repair could keep the trace of every seed whose record it can't read.

**Script.** `tests/known_bugs/tools/repair-drops-trace`.
