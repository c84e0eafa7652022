# A report after a line that only looks wide is not heard

**Open.** `tests/known_bugs/verdicts/report-after-nuls-passes` shows it.

**How it showed.** A program wrote `a\0b\0\nAssertionError: two leaders\n` to stderr, and the run passed. It failed before wide text was decoded.

**Cause.** Two ASCII characters with a NUL after each make a line UTF-16. The narrow newline then seems not to end it, so the report is decoded as part of that line.

**Found by** taking the filter for wide text out of the kernel's property `any_cutting_of_the_writes_gives_the_same_reports`. That filter hides such texts, and should go with the fix.
