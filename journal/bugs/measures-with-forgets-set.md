# `measures --with` forgot the run's `--set`

**How it showed.** A run's own file gave 0% reached for its 100%.

**Cause.** The file was read with its defaults.

**Fix.** Its parameters get the run's values, and a note names each that differs.

**Test.** `measures_are_taken_again_with_the_runs_own_parameters` in `tests/tests/measures.rs`.

**Cost.** A run doesn't record which values came from `--set`, so an edited default is overridden too.

**Found by** an independent test of the connectors.
