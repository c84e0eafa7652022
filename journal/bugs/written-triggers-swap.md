# Two faults at one line swapped places when written out

**How it showed.** `trace scenario` of a run with chaos gave another digest, if one of them had `on_hosts`.

**Cause.** That one stayed as it was, and the other's strikes were added behind it. At a call, faults with no `nth` also went first.

**Fix.** Triggers up to the last with `on_hosts` are written in the list's order, and a call sets faults off in that order too.

**Test.** `fault_draws::faults_that_one_line_or_call_sets_off_are_written_in_their_order`.

**Cost.** A run has another digest if one call sets off a fault with `nth` and a later entry without.

**Found by:** an independent test of hunts and tools.
