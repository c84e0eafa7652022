# A repair brings an overruled failure back

**Found by** an independent test of sweeps.

**How it shows.** A checker fails a seed on a sick machine, and [a later pass overrules that](sick-machine-checker-believed.md). Then the journal is lost.
After `sweep --verify` the seed is `NONDETERMINISTIC`: two runs had the same digest, and a checker judged them differently. It stays so, and needs a new store. No failure is hidden.

**Cause.** The repair gets each result back from its trace. Both traces are still there, since `collect` keeps the overruled one, and only the journal had the doubt that set it aside.

**Not fixed.** To let the pass win would pass a checker that finds a true violation only now and then, since its two verdicts leave the same traces.
A fix must store the doubt with the second trace, which changes what a blob holds. That has not been tried.

**Test.** `tests/known_bugs/operator/repair-revives-overruled-failure`.
