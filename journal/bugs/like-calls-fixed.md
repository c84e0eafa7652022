# `hunt --like` called an unchanged program fixed

**How it showed.** Given a shrunk run, it said "fixed, or at least rarer" and exited with 0.

**Cause.** A shrunk run has faults in place of chaos. The old programs ran with those faults, and the new ones with neither faults nor
chaos.

**Fix.** Every other trial has chaos of its own, whatever the run had. Rates are compared only if the two scenarios differ in no more than
what the hosts run, and then both sides get the same trials.

**Test.** `a_shrunk_run_does_not_make_an_unchanged_program_look_fixed` in `tests/tests/hunt.rs`.

**Cost.** With a shrunk run, a true fix is "not shown". A store of such a hunt that an earlier version began needs a new name.

**Found by** the review that began this round of fixes.
