# A history that `order run` printed was undecided

**How it showed.** A check that also covered the host which gave the order was undecided, with the advice to flush.

**Cause.** The command's lines [are its own host's](ordered-history-unheard.md), and `order` prints them again, in one write.

**Fix.** The lines that `/dev/tidelock/order` has printed are left out if the history has every one of them from another writer.

**What is left.** A test that captures such output, or prints it itself, must keep its own host out of the check.

**Test.** `unheard::a_history_that_an_order_passes_on_counts_once`.

**Cost.** None.

**Found by:** an independent test of verdicts.
