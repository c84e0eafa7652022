# A later entry swapped two earlier faults

**How it showed.** One line set off a `sync` that had `between`, and a `crash`. Which came first depended on whether an unrelated entry, for another host and a later time, had `on_hosts`.

**Found by:** an independent test of [the fix for written triggers](windowed-triggers-swap.md).

**Cause.** That fix kept the list's order only in scenarios with such an entry. In others, triggers went by their starts.

**Fix.** They always keep the list's order. Runs of format 7 keep the order that they had.

**Test.** `fault_draws::faults_that_one_line_sets_off_go_in_the_lists_order_whatever_follows`.

**Cost.** A run has another digest if one line or call sets off two faults of which the first listed starts later. An edit of a late trigger keeps earlier snapshots only if no early one is listed after it.
