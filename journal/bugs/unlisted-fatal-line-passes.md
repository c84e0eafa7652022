# A fatal line in an unlisted log let an earlier error excuse the end

**How it showed.** A server printed `No space left on device`, went on, wrote `fatal: a record is missing` to its log, and exited. That failed with the log listed, and passed without.

**Cause.** Unlisted files were read only for an end that failed.

**Fix.** If such a file has a word of alarm, and listing it would leave the error of the disk unnamed, the end is undecided. Plain rows still push out nothing.

**Test.** `borrowed_excuses::an_error_that_a_later_one_in_an_unlisted_file_would_overrule_is_asked_about`.

**Cost.** A row with a word such as `error`, written between the message and the exit, raises a needless question.

**Found by** an independent test of verdicts.
