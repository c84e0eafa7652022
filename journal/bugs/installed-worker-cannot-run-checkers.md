# An installed worker could not run checkers under systemd 257

**Found by** an independent test of the fleet.

**How it showed.** With its cache mounted `noexec`, as that version does for a dynamic user, a checker failed on the worker alone.

**Cause.** The unit had no `ExecPaths`.

**Fix.** It names the cache.

**Test.** `a_buckets_variables_are_installed_once_and_privately` looks for the line. No systemd 257 was run.

**What is left.** A worker that is given a `noexec` cache by hand still fails such checkers.
