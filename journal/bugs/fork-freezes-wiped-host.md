# A forked hunt wiped the same replica in every seed

**How it showed.** A cluster that couldn't survive the loss of one particular disk passed 100 forked runs, nearly all with a wipe.

**Cause.** The hosts that may lose data are drawn once for a run, and were drawn from the fork's seed.

**Fix.** If no chaos has struck before the fork, they are drawn again there from the run's own seed. Otherwise the notice names them. See [what a fork freezes](../what-a-fork-freezes.md).

**Test.** The scenario's `forks.rs`.

**Cost.** `--fork-at TIME` may make one more run, until readiness.

**Found by** an independent test of hunts.
