# `explain` took a failure that was put off for a rescue

**How it showed.** A run was doomed at 2 s. `explain` said that it could have gone well until 5 s, starred a routine reply, and sent gdb to
an innocent client.

**Cause.** Every trial ended 3 s after the failure, and a held packet put the failure off until the next poll.

**Fix.** Short trials only lead the way. The answer rests on two runs of full length, from just before the event and from just after it. If
the first fails, the search begins again with more patience. Otherwise `explain` says that it can't tell. The odds say by when they count a
failure.

**Test.** `a_failure_that_is_only_put_off_is_no_rescue` in `tests/tests/explain.rs`.

**Cost.** Two runs of full length for each of the two questions. `--json` gains `conclusion` and `odds_until_ns`.

**Found by** the review that began this round of fixes.
