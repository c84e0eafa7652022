# `--detach` looked for drawn names with the first seed again

**Found by** an independent test of fleets and sweeps, before any release had it.

**How it showed.** The workers finished 0 of 29 seeds of a detached sweep whose guest calls `mkstemp`, as before [that was fixed](temporary-name-idles-fleet.md).

**Cause.** Two changes met. `--detach` made its second run of the first outstanding seed. Since a sweep runs its first seed twice, that seed is outstanding until a worker has made its rerun, and it drew the same name again.
The tests of drawn names missed it, since they all gave `--rerun-percent 0`.

**Fix.** The second run is of the first outstanding seed that has no result.

**Test.** `the_second_run_is_of_another_seed_though_the_first_is_due_for_a_rerun` in `workers/drawn_names.rs`.
