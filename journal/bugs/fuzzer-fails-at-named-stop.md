# The mutator of calls took a documented stop for a failure

**How it showed.** About one share in 70 of the guest `file_lending` ended with `LentPageChanged`.

**Cause.** In the case that was followed, a spoilt `vmsplice` lent an untouched page of a private mapping, and the guest then truncated its file. The page changed, and [that stops the run](lent-page-untouched.md), since it can't be told from a first store.
The fuzzer escapes all other gaps by `absent`, which can't cover this one.

**Fix.** Such a run counts for nothing, and two with new seeds each take half of its cases, so every case still comes from a run that passes. The stop is excused only if its process has lent something, and a disturbed replay agrees.

**Test.** `a_fuzzer_is_excused_only_the_stop_for_a_page_that_its_process_has_lent` in `leaks.rs`.

**Cost.** None in the product.

**Found by:** a fuzzer.
