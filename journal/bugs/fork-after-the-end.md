# A sweep passed whose runs all ended before their fork

**How it showed.** With `stop_after`, 40 seeds made one run and passed, though a quarter of the seeds fail.

**Cause.** The fork was compared only with the stop time.

**Fix.** Each forked run claims to last until its fork, and is undecided if it does not.

**Test.** `a_sweep_whose_runs_end_before_their_fork_does_not_pass` in `tests/tests/evidence.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the core.
