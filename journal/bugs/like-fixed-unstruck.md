# `hunt --like` says "fixed" though the fault never struck

**How it shows.** A false fix rewords the line that sets off a fault. The hunt exits with 1, and says "fixed, or at least rarer".

**Cause.** The comparison knew nothing of unmet claims.

**Fix.** [It says "fixed" only if the hunt exits with 0](like-fixed-despite-failures.md).

**Test.** `only_a_hunt_that_passes_calls_a_bug_fixed` in `owed_runs.rs`.

**Cost.** None.

**Found by:** an independent test of corner cases.
