# `hunt --like` called a race fixed that its strike no longer met

**How it showed.** The rebuilt program made another call in the same window. The shrunk scenario's only fault never struck, and no command said so.

**Cause.** `must_strike: false` dropped the claim, and the stalls of the trials' own chaos stood in for it.

**Fix.** Such a claim is recorded among the optional ones. `run`, `sweep` and `hunt` name a fault that never struck, and `--like` counts it as a kind of its own.

**Test.** `shrunk_claims::a_strike_at_a_call_that_the_fix_removes_need_not_come_and_shows_no_fix`.

**Cost.** A true fix that removes the call is `not shown` on the shrunk scenario. The original one can show it.

**Found by:** an independent test of hunts and tools.
