# `explain` could not take away an ordered fault

**How it showed.** For a write that one ordered power cut lost, `explain` never named the cut, and said that the run failed "with no more faults".

**Cause.** A future was the scenario with fewer faults, and no scenario lists the orders.

**Fix.** The host leaves out the strike as it lands, and answers its order as done ([the design](../futures-by-strikes.md)). The search for a fault now covers the whole run, since orders may come before `faults_after` and in the quiet period.

**Test.** `explain_strikes::an_ordered_fault_is_starred_among_harmless_ones` and `an_order_that_ends_an_earlier_fault_stays_with_it`.

**Cost.** One comparison for each strike.

**Found by:** an independent test of the tools.
