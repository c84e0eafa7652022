# `explain` missed a fault that landed after its cue

**How it showed.** For a failure that needed a fault with a `delay` or `on_hosts`, `explain` named nothing, and said that the run failed "with no more faults".

**Cause.** A future ended the time in which a cue counted, while the suspects were the times of strikes. By then the cue had passed. The strikes that chaos delays after a line are of the same kind.

**Fix.** The host leaves out the strike as it lands ([the design](../futures-by-strikes.md)).

**Test.** `explain_strikes::a_fault_that_lands_after_its_cue_is_starred`.

**Cost.** One comparison for each strike.

**Found by:** an independent test of the tools.
