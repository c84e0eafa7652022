# A sweep that was resumed on a sick machine overruled its true failures

**How it showed.** A checker rightly failed every seed. The sweep was resumed where its judge was missing, so that `! judge` passed anything, and the sweep passed.

**Cause.** A failure for which no pass had vouched [gave way to any later pass](sick-machine-checker-believed.md).

**Fix.** A failure that is in the store when a command begins stands. Only `sweep --retry` tries it again, and a resumed sweep says so.

**What is left.** Within one command a later pass still counts, so that one sick worker fails no seed of a fleet.

**Test.** `second_runs::a_checkers_failure_that_has_been_reported_gives_way_to_no_pass_unasked`, which used to expect the hunt to pass. Three tests of mended machines now give `--retry`.

**Cost.** One option after a repair. A hunt needs a new store.

**Found by** an independent review of the known issues.
