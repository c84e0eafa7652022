# A relay's copy of a harmless traceback was blamed

**How it showed.** Behind `cat`, another thread's text cut up the line of a `ConnectionRefusedError`.

**Cause.** A thread's end counted if its exception couldn't be found.

**Fix.** The failure is now marked as one that could not be decided. It can't pass, since a defect can write the same bytes.

**Test.** `readings::a_traceback_that_may_be_harmless_is_undecided`. [The manual](../../docs/verdicts.md#reports) promises no more than undecided for it.

**Cost.** A true defect of that shape is undecided too, and has another signature.

**Found by:** not recorded.
