# A row of a data file excused a defect

**How it showed.** A server swallowed a failed write, printed `FATAL: index and log disagree`, saved a table with the words `I/O error` in one row, and passed.

**Cause.** The last words of a service were all text that it had written to any file.

**Fix.** [Only output and listed logs are what a program said](../unlisted-text.md). That run is undecided, and names the file.

**Test.** `unlisted::a_row_of_a_data_file_excuses_no_end` and `an_undecided_failure_gives_the_line_for_logs_that_decides_it`.

**Cost.** A server that names its error only in a file of its own needs that file in `logs`.

**Found by** a trial as a new user.
