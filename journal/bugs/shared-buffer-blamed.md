# A harmless exception was blamed beside a thread that logged

**How it showed.** With a buffered stderr, `Status: up` was taken for the exception that had ended a thread, and a chained `KeyError` lost its link.

**Cause.** Threads that share a buffer write each other's lines, so no call shows whose a line was.

**Fix, in part.** The failure is now marked as one that could not be decided. It can't pass, since a defect can write the same bytes. Of the script's 64 runs, 15 fail, and 14 of those are undecided. One `KeyError` is still blamed.

**Test.** `readings::a_traceback_that_may_be_harmless_is_undecided`. The script in `tests/limits` stays, since the run doesn't pass.

**Cost.** A true defect of that shape is undecided too, and has another signature.

**Found by:** not recorded.
