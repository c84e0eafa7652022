# A copy of a manual that quotes a panic failed the run

**How it showed.** `cp manual.md .` failed, since the manual had the line `panic: lost`.

**Cause.** All text that is written to a file was a report.

**Fix.** A report in an unlisted file is undecided, and is none if its writer has just read that line from an input that is still open. See [the design](../unlisted-text.md#copies).

**Test.** `unlisted::a_line_that_is_copied_from_an_input_to_a_file_is_no_report`.

**Cost.** A few stores for each read of an input. The bytes are read again and hashed only when a line with a report's words goes to an unlisted file.

**Found by** an independent test of the verdicts.
