# A hunt advised a fork that came after all chaos

**How it showed.** With chaos from 20 s to 120 s and a probe at 215 s, it advised `--fork-at 215s`. All runs then had one seed's chaos, and the hunt passed.

**Cause.** The end of the start was taken to be the latest `start_time`.

**Fix.** The advised fork comes before chaos, drawn faults and workloads. A sweep or a hunt refuses a fork after all chaos, and names the chaos and the faults that an earlier one shares. See [what forks and branches share](../what-forks-share.md).

**Test.** `a_fork_after_all_chaos_is_refused` and `the_advised_fork_comes_before_chaos_and_not_when_a_late_probe_starts` in `tests/tests/forks.rs`.

**Cost.** None in a run.

**Found by:** a trial as a new user.
