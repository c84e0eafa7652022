# An operation amid other output was dropped from the history

**How it showed.** A stale read between two progress dots, or in a log, passed `linearizable`.

**Cause.** A line counted only if it began with `history:` or ended with a whole operation, and only on stdout or stderr.

**Fix.** Any line with `history: {` and a field `f` counts, and makes the check undecided if it is not clean. Logs are read too, unless they hold the
very same lines as stdout and stderr.

**Test.** `a_wrong_read_is_not_hidden_by_how_its_line_begins_or_ends`, `operations_count_in_a_log_too`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
