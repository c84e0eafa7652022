# A subshell that had told of a loss borrowed the excuse of its `grep`

**How it showed.** `( echo 'my record is lost' >&2; grep -q mine data; exit 1 ) &` passed. So did the same with no `exit`, where the subshell becomes `grep`.

**Cause.** What a fork had written was forgotten when it collected a child or called `exec`, so that the trace of `set -x` would not count.

**Fix.** What a process has written to descriptor 1 or 2 is never forgotten. Only lines that begin with `+` on descriptor 2 don't count. Other writes, such as a here-document's, are forgotten as before.

**Test.** `borrowed_excuses::a_subshell_answers_for_what_it_has_printed_before_a_search`, and `planted.rs`.

**Cost.** A background subshell that prints, and then ends with a search that finds nothing, is asked about. So is one that traces with another `PS4`. The records of such ends have changed, and with them those runs' digests.

**Found by** an independent review of what the journal admits.
