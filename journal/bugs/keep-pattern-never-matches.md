# A `--keep` that could match nothing was accepted

**Found by** an independent test of the fleet.

**How it showed.** `--keep 'release-*,golden'` deleted both stores. A later `--delete-after` dropped all patterns, `NAME@ID` matched nothing, and `6m` meant minutes.

**Cause.** Any glob was taken, and each setting replaced the whole of the last.

**Fix.** Commas part patterns. A pattern with a letter that no name can have is refused, and a stored one suspends the retention. A pattern stays until `--unkeep` names it. `NAME@ID` matches, and the unit `m` is refused.

**Test.** `no_pattern_is_dropped_unasked_or_taken_though_it_can_match_nothing` in `deletion/retention.rs`.
