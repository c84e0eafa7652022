# `read_committed` blamed a store that buffers appends

**How it showed.** Another transaction committed between a read and its commit, and two reads were said to disagree.

**Cause.** A reader's own appends were taken for a part of the key's order.

**Fix.** At that level only what it reads of others is.

**Test.** `under_read_committed_another_may_commit_before_a_transactions_own_append` in `tests/tests/evidence.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
