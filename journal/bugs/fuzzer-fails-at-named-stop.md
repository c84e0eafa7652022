# The mutator of calls took a documented stop for a failure

**How it showed.** Five of 160 shares of the guest `file_lending` ended with `LentPageChanged`. And some four shares of each full run failed for an orphan that had died of a signal.

**Cause.** In the case that was followed, a spoilt `vmsplice` lent an untouched page of a private mapping, and the guest then truncated its file. The page changed, and [that stops the run](lent-page-untouched.md), since it can't be told from a first store.
The fuzzer escapes all other gaps by `absent`, which can't cover this one.

**Fix.** Such a run counts for nothing, and two with new seeds each take half of its cases, so every case still comes from a run that passes. The stop is excused only if its process has lent something, and a disturbed replay agrees.
The orphans had mostly got their signals from spoilt calls, such as `kill(0, SIGKILL)`, and [a daemon that dies so fails a run](../../docs/processes.md#services). They could already crash, or exit with any status, and may now die of any signal.
The fuzzer itself must still print its final counts.

**Test.** `a_fuzzer_is_excused_only_the_stop_for_a_page_that_its_process_has_lent` in `leaks.rs`.

**Cost.** None in the product.

**Found by:** a fuzzer.
