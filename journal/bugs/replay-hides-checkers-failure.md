# The advised replay of a checker's failure showed none

**How it showed.** `hunt.sh` advised `tidelock replay failure.bundle`, which said `unchecked` and `identical`.

**Cause.** A bundle's checkers are skipped without `--allow-checkers`, and nothing named the failure that was thus left out.

**Fix.** `replay` names each such failure below its conclusion, and the script's commands have the option where the failure is a checker's. The exit status still says only whether the runs are identical.

**Test.** `the_advice_for_a_checkers_failure_shows_that_failure` in `tests/tests/ci_script.rs`.

**Cost.** None.

**Found by:** an independent test of the tools.
