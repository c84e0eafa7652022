# `hunt --like` calls a livelock fixed

**How it shows.** A false fix turns a failed assertion into an endless loop. The hung trials are dropped, and the hunt says "fixed, or at least rarer".

**Cause.** [Dropped runs left no record](hunt-passes-hung-seed.md), so the rate was taken over the quick trials alone.

**Fix.** Every chosen trial with no result counts against a fix.

**Test.** `only_a_hunt_that_passes_calls_a_bug_fixed` in `owed_runs.rs`.

**Cost.** See [the runs that a hunt owes](../owed-runs.md).

**Found by:** an independent test of hunts.
