# A crash between two copies of a line doubled a history

**How it showed.** A client logged each operation to stdout and to a file, and 38 of 100 correct chaotic seeds failed.

**Cause.** The log was left out only if the whole host's two streams had the same lines.

**Fix.** For each writer, a stream that follows the other line by line is left out. Taking any subset for a copy was tried first, and hid a stale read in an older
test.

**Test.** `a_history_that_goes_two_ways_counts_once_if_either_lacks_its_end` in `tests/tests/evidence.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
