# A strike was put down to an entry that waited for another line

**How it showed.** `shrink` copied that entry's `must_strike: false`.

**Cause.** Only the cue, the effect and the length were compared.

**Fix.** The entry's pattern must also match a line of that instant.

**Test.** `shrunk_claims::a_listed_trigger_must_still_strike_beside_chaos_unless_it_need_not`.

**Cost.** None.

**Found by:** an independent test of earlier fixes.
