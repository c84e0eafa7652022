# A lost bet could end a run as out of memory

**How it showed.** A run of 103 hosts passed in strict lockstep, and otherwise ended with exit 4, over its `memory_budget`. Another lost its named error in that way.

**Cause.** A host that ran ahead took the memory in a turn that the true run doesn't have: after a timeout that a stranger's packet prevents, or after the run's end.
Bets doubted only errors of guests and inputs.

**Fix.** A run that exceeds its budget while some host is ahead begins again with no bets.

**Test.** `memory_that_only_a_lost_bet_needs_hides_no_named_error` in `bets.rs`.

**Cost.** A run with bets that truly needs more than its budget says so only at its second attempt. If the machine itself lacks memory or ids, the run still gives no result at once.

**Found by** an independent test of bets on peers and regions.
