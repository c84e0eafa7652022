# A sweep left too many hosts unpacked for the process ids

**How it showed.** With 200 process ids a run packed and passed, but a sweep with one job set its seeds aside.

**Cause.** Kinds of host that were too few to be worth packing stayed unpacked, even when the ids were short.

**Fix.** It ended with [the ladder of plans](../ladder-of-plans.md), where a run that is short of ids packs those too. That cause is inferred from the change, and was not traced.

**Test.** None of its own. Its script stopped failing.

**Cost.** None.

**Found by** a review of the code.
