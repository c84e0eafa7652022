# A wrapper that plainly failed for a defect was only undecided

**How it showed.** `set -e; server; client` and `server || { rm pid; exit 1; }` could not be decided after the server's failed assertion, if the second command would fail too. Both had once failed plainly.

**Cause.** [The rule for wrappers](wrapper-goes-past-defect.md) had one control, in which the second command took the server's place as a reason, or was not run.

**Fix.** If a command fails only in the control, or only in the run, one more control has it succeed.

**Test.** `endings::a_wrapper_is_blamed_only_if_it_would_have_got_past_where_it_failed`, `a_wrapper_that_fails_for_a_defect_is_blamed_whatever_it_does_meanwhile`.

**Cost.** Up to two more simulations for each of four wrappers, in a run that fails anyway.

**Found by:** not recorded.
