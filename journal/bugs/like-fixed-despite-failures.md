# `hunt --like` says "fixed" while trials fail

**How it shows.** An edit moves the failing assertion down by a line, which changes its signature. The hunt exits with 1, and says "fixed, or at least rarer".

**Cause.** The comparison had a verdict of its own, in which a lower rate came before other failures.

**Fix.** It says "fixed" only if the hunt exits with 0. Signatures are still compared whole, so this case is "not shown", with the number that failed in other ways.

**Test.** `only_a_hunt_that_passes_calls_a_bug_fixed` in `owed_runs.rs`.

**Cost.** None.

**Found by:** an independent test of verdicts.
