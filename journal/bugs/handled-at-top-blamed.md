# An exception that was handled at the top was blamed

**How it showed.** A program logged a `ValueError` at its top level, and then waited for a thread.

**Cause.** A main thread that ends of it writes the same lines, and makes the same wait.

**Fix.** The failure is now marked as one that could not be decided. It can't pass, since a defect can write the same bytes.

**Test.** `readings::a_traceback_that_may_be_harmless_is_undecided`. [The manual](../../docs/verdicts.md#reports) promises no more than undecided for it.

**Cost.** A true defect of that shape is undecided too, and has another signature.

**Found by:** not recorded.
