# A repair brought an overruled failure back

**Found by** an independent test of sweeps.

**How it showed.** A checker failed a seed on a sick machine, and [a later pass overruled that](sick-machine-checker-believed.md). Then the journal was lost.
After `sweep --verify` the seed was `NONDETERMINISTIC`: two runs had the same digest, and a checker had judged them differently.

**Cause.** The repair gets each result back from its trace. Both traces were still there, and only the journal had the doubt that set one aside.

**Fix.** A job carries the doubt, and the worker stores it at the head of the blob, as it does the mark of an unvouched failure. A repair takes both back. To let any pass win would have passed a checker that finds a true violation only now and then.
A pass whose trace is not kept leaves nothing to repair from, and the failure that comes back is then unvouched, and is tried again. Traces of earlier versions have no doubts.

**Test.** `an_overruled_failure_stays_so_when_the_journal_is_rebuilt` in `tests/tests/second_runs.rs`.
