# An exception that is no report is blamed among other threads' text

**How it showed.** A Python thread that ended of a refused connection failed 3 seeds of 8 while another logged. A `KeyError` that is an earlier link of a chain fails the run in a relay's copy, if another thread's line follows it there.

**Cause.** Unbuffered, Python writes an exception's line in four pieces, and other text lands between them. A relay writes all lines as one thread, so a foreign line ends the passage before the chain goes on.

**Fix.** A passage says which thread wrote each piece, and the verdict [chooses one reading](../reports.md#threads). A passage that seems over holds the next 24 lines, and keeps them if the chain goes on.
A relay's copy of lines that were already cut up has no threads, and [is undecided](relayed-pieces-blamed.md).

**A limit** is a buffered stderr ([undecided now](shared-buffer-blamed.md)). The threads' pieces are mixed inside the process, and any thread flushes them, so the calls show no more than a relay's do.
A reading that excused those lines would also excuse a real exception with the same bytes, so the run fails. Of 16 seeds each, a refused thread is blamed in 2, a link in 1,
and a refused thread beside lines that look like exceptions in 6.

**Test.** `a_traceback_is_judged_alike_however_another_thread_cuts_up_its_lines` and `a_link_belongs_to_its_own_chain_whatever_comes_between`.

**Cost.** The frames of each different traceback are recorded, handled or not.

**Found by** an independent tester of the contract, and by review.
