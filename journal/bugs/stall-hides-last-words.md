# A stall in a process's last line misled `explain`

**How it showed.** `explain` could not tell when a stalled Driftnet went wrong, and named the client's last moment.

**Cause.** Failures with one signature were told apart by the words of their last 10 ms. Chaos had stalled the client between its last line and that line's newline, so the original had no words, and each future that had them counted as another bug.

**Fix.** A signature now has the fatal line, for which stalls don't count, so the marks of an exit have no words.

**Test.** `explain::explain_points_at_the_relay_and_the_moment_of_the_race`, whose first failing seed became such a run when chaos changed.

**Cost.** Two exits at one place with one fatal line are no longer told apart by a later line.

**Found by** CI.
