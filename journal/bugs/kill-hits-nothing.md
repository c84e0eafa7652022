# A kill that found no process counted as struck

**How it showed.** A sweep whose only `kill` came before its process was due passed with no warning, though it had tested nothing.

**Cause.** An entry had struck once its time or its cue had come.

**Fix.** A `kill`, `restart` or `pause` has struck only if the recorded states show its service in service then, or held down by it.

**Test.** `a_fault_that_finds_no_process_has_not_struck` in `tests/tests/fair_faults.rs`.

**Found by** an independent test of verdicts, by a model that hadn't written the code.
