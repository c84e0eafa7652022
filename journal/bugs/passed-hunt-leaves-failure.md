# The script for CI left a failure after a hunt that passed

**Found by:** an independent test of the connectors.

**How it showed.** A log was made only in some seeds. The hunt passed, and the script left `failure.bundle`.

**Cause.** It bundled an undecided run, whatever the exit status.

**Fix.** It bundles nothing after status 0.

**Test.** `a_hunt_that_passes_leaves_no_failure` in `tests/tests/ci_script.rs`.

**Cost.** None.
