# A harmless exception was blamed beside a thread that logged

**How it showed.** With a buffered stderr, `Status: up` was taken for the exception that had ended a thread, and a chained `KeyError` lost its link.

**Cause.** Threads that share a buffer write each other's lines, so no call shows whose a line was.

**Fix.** The failure is now marked as one that could not be decided. It can't pass, since a defect can write the same bytes. That goes too for an exception in overlapping tracebacks that suits a link as well as the one that has it.

At first only lines that looked odd were in doubt, and 6 of 128 harmless runs still failed for sure. To doubt only the passages that can't be read thread by thread left 12: a shared buffer can give one thread a whole traceback with another's line in it.
So each thread's end and each link is in doubt within a second of a passage of its service that several threads wrote. That covers a relay's copy too, and leaves none.

**Test.** `doubtful_threads::a_harmless_exception_whose_thread_cannot_be_told_is_at_most_undecided`, `readings::a_traceback_that_may_be_harmless_is_undecided` and `reports::links_that_a_relay_has_mixed_pass_or_are_undecided`. [The manual](../../docs/verdicts.md#reports) promises no more than undecided for it.

**Cost.** A true defect of that shape is undecided too, and has another signature.

**Found by:** not recorded.
