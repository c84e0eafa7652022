# A daemon that became a search passed

**How it showed.** A daemon wrote of its failure, and replaced itself by `exec` with a `grep` that found nothing. The run passed.

**Cause.** Each `exec` forgot that the process had written, so that the trace of `set -x` didn't count against the filter of `tee >(grep ERROR)`.

**Fix.** Only the first `exec` of a fork that still has its parent forgets. That is the same line that [a search's excuse](search-excuses-daemon.md) draws around a subshell.

**Test.** `borrowed_excuses::a_process_that_becomes_a_search_answers_for_what_it_wrote_before`.

**Found by** an independent test of verdicts.
