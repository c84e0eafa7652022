# ThreadSanitizer's reports and common Python tracebacks gave no reason

**How it showed.** Different bugs shared the signature `exited with 1` or `exited with 66`.

**Cause.** A sanitizer had to exit with 1, and Python's message had to be the last line of stderr.

**Fix.** The other sanitizers' statuses count. So does a traceback that other lines follow, and the last one of an exception group, if it begins at
the outermost frame: one that begins further in was caught.

**Test.** `each_runtimes_report_is_found_and_loses_its_numbers`.

**Cost.** Those signatures change.

**Found by** the review that began this round of fixes.

**Open again.** An exception group gives no reason once more, if the table of reports lacks its exception: `tests/known_bugs/verdicts/task-group-has-no-reason`.
The first reproduction showed it after the reports were rebuilt. Its other three cases still hold. No fix has been tried.
