# A search that found nothing excused a daemon

**How it showed.** A daemon wrote of its failure, ran a `grep` that found nothing, and exited with 1. The run passed.

**Cause.** It seemed to pass on the silent status of `grep`, and so got that tool's built-in entry.

**Fix.** Only a subshell that still has its parent shares a tool's entry: a fork of an installed shell that has called no `exec`.

**Test.** `borrowed_excuses::only_a_subshell_with_a_parent_shares_the_excuse_of_a_search`.

**Cost.** `sh -c 'grep -q word file && load' &` is asked about. So is `tee >(sort | grep ERROR)`, whose subshell outlives its parent. A subshell that writes, searches and then exits with 1 still passes, as it did before: `set -x` leaves the same facts.

**Found by** an independent test of verdicts.
