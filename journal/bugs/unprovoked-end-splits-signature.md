# One failure of Redis had two signatures

**How it showed.** Of 150 seeds, 29 failed with `Bad file format reading the append only file`, and one with `FATAL AOF MANIFEST FILE ERROR`.

**Cause.** In that one Redis gave up on a failed read, and was blamed since it also exited with 1 in the control. The signature had its words about the disk, which were not the reason for the blame.

**Fix.** An end that the control has too, and that comes with no report, gets the control's fatal line in its signature. The failure's text has both lines.

**Test.** `evidence::an_end_that_the_control_has_too_is_known_by_what_it_says_there`.

**Cost.** Such signatures change.

**Found by:** an independent test of verdicts.
