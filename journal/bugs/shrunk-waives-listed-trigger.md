# `shrink` waived the user's own trigger

**How it showed.** Once a line was reworded, the sweep of a scenario that was shrunk from a run with chaos passed, with the bug still there.

**Cause.** Every strike that was written from the trace counted as chaos's.

**Fix.** A strike that has the cue, the effect and the length of a listed trigger keeps that entry's `must_strike`, and is not narrowed to the moment at which it came.

**Test.** `shrunk_claims::a_listed_trigger_must_still_strike_beside_chaos_unless_it_need_not`. The test of [the earlier fix](shrunk-site-fails-fix.md) had relied on this bug, with a listed trigger in place of a strike of chaos. It now hunts for a real one.

**Cost.** Of a trigger that struck many times, more strikes may be left.

**Found by:** an independent test of hunts and tools.
