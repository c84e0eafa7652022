# A closed stdout excused a filter

**How it showed.** The daemons `cat a missing > backup` and `diff want got` exited with 1, and the run passed.

**Cause.** A closed stdout was [taken for a pipe](empty-grep-fails-client.md), and GNU's tools always close it.

**Fix.** `exec` notes whether stdout is a pipe.

**Test.** `excuses::a_filter_is_not_excused_for_having_closed_its_stdout`.

**Cost.** None.

**Found by:** an independent test of verdicts.
