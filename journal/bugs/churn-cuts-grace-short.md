# Churn cut a stop short

**How it showed.** With `offline: 10s` and `grace: 30s`, the power went after 5 s. A correct server lost what it saved at its exit, and one that crashed there passed.

**Cause.** A host had to be off for half of its absence.

**Fix.** A host gets all of its grace. If it needs more than the absence, it comes back 1 ms after it has halted, and has none of the absences that were to begin meanwhile. Counting `offline` from the end of the grace was weighed, but would keep every quick server away for 30 s more than the scenario says. Old runs keep the old limit.

**Test.** `a_stop_gets_all_of_its_grace_however_short_the_absence_is` in `tests/tests/churn.rs`.

**Cost.** `trace hosts` lists the absences as they were drawn. A new identity's own router is still replaced by the drawn time, so a stop that outlasts the whole absence loses its NAT's mappings.

**Found by** an independent test of the connectors.
