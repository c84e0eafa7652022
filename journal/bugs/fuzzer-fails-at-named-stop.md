# The mutator of calls took a documented stop for a failure

**How it showed.** Five of 160 shares of the guest `file_lending` ended with `LentPageChanged`. And some four shares of each full run failed for an orphan that had died of a signal.

**Cause.** In the case that was followed, a spoilt `vmsplice` lent an untouched page of a private mapping, and the guest then truncated its file. The page changed, and [that stops the run](lent-page-untouched.md), since it can't be told from a first store.
The fuzzer escapes all other gaps by `absent`, which can't cover this one.

The orphans had got their signals from spoilt calls, such as `kill(0, SIGKILL)`, or from their own guest's timers, and [a daemon that dies so fails a run](../../docs/time.md#services).

**Undone.** For a while such a stop was excused, and its cases went to new runs, and an orphan could die of any signal. Both made the fuzzers demand less.

**Fix.** The stop is gone, since [a lent page now gives Linux's answer](lent-page-after-fork.md). And each fuzzer is a subreaper, so it collects the processes that its rounds leave behind, as it always did the rounds themselves.
Every share must pass again, with the older and shorter list of allowed signals. The fuzzers no longer hand a process to the host's own reaper, which the tests of services do.

**Test.** `cargo xtask fuzz call_mutator random_calls`, and `leaks.rs`.

**Cost.** None in the product.

**Found by:** a fuzzer.
