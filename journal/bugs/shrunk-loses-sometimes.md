# A shrunk scenario cut off an assertion's time

**How it showed.** An assertion was met only after 40 s, and the shrunk run had a few. The fixed program's sweep said that no seed met it.

**Cause.** The check was kept whole, and the control compared only failures.

**Fix.** `shrink` writes the check with a `must_reach` that leaves it out, and its control may lose no check's input. See [the decision](../shrunk-claims.md).

**Test.** `an_assertion_that_is_met_only_late_fails_no_sweep` in `tests/tests/shrunk_claims.rs`.

**Cost.** The result is longer if a log or the SDK is first written late.

**Found by:** an independent test of the tools.
