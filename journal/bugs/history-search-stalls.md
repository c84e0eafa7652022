# The search of a history could take minutes, and ignored SIGTERM

**How it showed.** 17 clients of one correct register kept `linearizable` busy for minutes after a run of 50 ms.

**Cause.** Steps were bounded for each completion but not in sum, nothing asked whether to go on, and every subset of the concurrent writes was tried.

**Fix.** One budget of steps covers the history (`consistency/src/budget.rs`), and polls for an interrupt. A write whose value only reads in progress
still expect takes effect just before any other write, which loses no order, so such histories are now decided at once.

**Test.** `many_concurrent_clients_are_decided`, `a_search_that_is_too_hard_can_be_interrupted_and_ends_undecided`. The search is still compared with
trying every order.

**Cost.** A history that needs more than 20 million steps, plus 2,000 for each operation, is undecided.

**Found by** the review that began this round of fixes.
