# After a fork, every seed made the same operations

**How it showed.** A workload with a `ready` had seeded its generator before `--fork-at ready`. A bug that three plain runs showed passed 60 forked ones.

**Cause.** A fork gives new bytes only to those who ask later, and neither the advice nor the hunt said so.

**Fix.** No fork is advised that a workload precedes, and a sweep or a hunt names the processes that begin before its fork. See [what forks and branches share](../what-forks-share.md).

**Test.** `no_fork_is_advised_that_would_share_a_workload` and `what_comes_before_a_chosen_fork_is_named` in `tests/tests/forks.rs`.

**Cost.** None in a run.

**Found by:** a trial as a new user.
