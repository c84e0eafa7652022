# `hunt --like` called a bug fixed on trials that were all undecided

**How it showed.** The new build had the bug still, but logged it to another file, so `must_not_print` had no input in any trial. The hunt exited with 1, and yet said `fixed, or at least rarer`.

**Found by** an independent tester of the commands that users run.

**Cause.** A trial with no failure counted as a clean one, whatever its outcome.

**Fix** (`commands/hunt/tally.rs`). A trial whose check was skipped or had no input counts against the fix, like one that failed in another way.

**Test.** `trials_whose_check_had_no_input_show_no_fix` in `tests/tests/hunt.rs`.

**Cost.** Where chaos often keeps a check from getting its input, the bound is weaker, and a fix of a rarer bug is `not shown`.
