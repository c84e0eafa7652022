# A strike that the quiet period had dropped counted as struck

**How it showed.** With `faults_after`, a fault struck in none of 12 seeds, and the sweep passed.

**Cause.** The shifted time was compared only with the run's end.

**Fix.** It is held to the bound that the supervisor applies, and most kinds need a record of their effect.

**Test.** `a_strike_that_is_shifted_into_the_quiet_period_has_not_struck` in `tests/tests/evidence.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
