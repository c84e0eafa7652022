# `replay` gave an old run faults that it never had

**How it showed.** The replay of a run of format 7 had other times and victims, so its failure was gone.

**Cause.** Only `trace scenario` [drew the listed faults as that format did](old-run-gets-other-faults.md).

**Fix.** A scenario that is read from a run keeps that run's way of drawing, for every tool. A replay's manifest says so with `draws_of_format_7`, so it replays too.

**Test.** `fault_draws::a_run_of_format_7_is_replayed_with_the_faults_that_it_had`.

**Cost.** One more key of the manifest, written only in such replays. Chaos and orders follow the programs' calls, so they are this build's.

**Found by:** an independent test of hunts and tools.
