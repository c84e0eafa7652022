# Reports in UTF-16, and the end of Python's main thread, are not heard

**Open.** `tests/known_bugs/verdicts/utf16-report-passes` and `main-thread-end-passes`.

**How it showed.** An `AssertionError` passes if it is logged in UTF-16. So does a `ValueError` that ends Python's main thread while others keep the process running.

**Cause.** Cues are sought as ASCII, and a file with so many NULs counts as binary. Python gives its main thread's traceback no heading, so it looks like one that was handled and logged.

**What was considered.** The first needs a stream to be decoded before it is called binary. The second can't be told from the text. Neither has been tried.

**Found by** an independent tester of the contract.
