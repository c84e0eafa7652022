# A lost bet could use up the machine

**How it showed.** A host that had run ahead forked without end, 100 ms after another had stopped the run with a named error. The run had no result, where strict lockstep has that error.

**Cause.** Each kind of bet had its own list of the errors that it doubted. That of regions and peers lacked the machine's memory and process ids.

**Fix.** There is one rule, and no list: an attempt that fails in any way while a bet is open begins again with no bets (`RunState::abort`). The note names the error.
A sweep's second try makes no bets either, since Linux may have killed the first one's process.

**Cost.** A large run that truly has no result finds that out twice.

**Test.** `process_ids_that_only_a_lost_bet_needs_hide_no_named_error` in `bets.rs`.

**Found by:** not known. It was listed without a script.
