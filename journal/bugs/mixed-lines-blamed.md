# An exception that is no report is blamed among other threads' text

**Open.** `tests/known_bugs/verdicts/refused-thread-blamed` and `relayed-link-blamed`.

**How it showed.** A Python thread that ended of a refused connection failed 3 seeds of 8 while another logged. A `KeyError` that is an earlier link of a chain fails the run in a relay's copy, if another thread's line follows it there.

**Cause.** Unbuffered, Python writes an exception's line in four pieces, and other text lands between them. A relay writes all lines as one thread, so a foreign line ends the passage before the chain goes on.

**What was considered.** To cut lines for each thread would lose reports in a buffer that threads share and flush in turn. To read both cuttings would count exceptions twice, and so could hide a real one. A false blame is the lesser harm.

**Found by** an independent tester of the contract, and by review.
