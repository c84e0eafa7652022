# The end of Python's main thread is not heard

**Open.** `tests/known_bugs/verdicts/main-thread-end-passes`.

**How it showed.** A `ValueError` passes if it ends Python's main thread while others keep the process running.

**Cause.** Python gives its main thread's traceback no heading, so it looks like one that was handled and logged.

**What was considered.** It can't be told from the text.

**Found by** an independent tester of the contract.
