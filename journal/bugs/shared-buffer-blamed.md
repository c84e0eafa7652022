# A harmless exception was blamed beside a thread that logged

**How it showed.** With a buffered stderr, `Status: up` was taken for the exception that had ended a thread, and a chained `KeyError` lost its link.

**Cause.** Threads that share a buffer write each other's lines, so no call shows whose a line was.

**Fix, in part.** The failure is now marked as one that could not be decided. It can't pass, since a defect can write the same bytes. That goes too for an exception in overlapping tracebacks that suits a link as well as the one that has it.

**Test.** `readings::a_traceback_that_may_be_harmless_is_undecided` and `reports::links_that_a_relay_has_mixed_pass_or_are_undecided`. The script in `tests/limits` stays, since the run doesn't pass.

**Cost.** A true defect of that shape is undecided too, and has another signature.

**Found by:** not recorded.
