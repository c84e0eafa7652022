# A long text was searched again at every partial write

**How it showed.** A program that wrote 48 MiB of text to a terminal that doesn't block, offering all that was left each time, ended with exit 4. With `writev` to a pipe it took twenty times too long.
The other way round, a failed assertion in the middle of one long write to an enlarged pipe passed under a restart policy.

**Cause.** [The search for reports](unheard-log-passes.md) guessed what a call can move: 64 KiB of each range for any pipe that doesn't block, and everything for anything else.

**Fix.** The object says what it can take, and that is one budget for all ranges of the call. The last 32 KiB are heard in any case.

**Test.** `endings::text_that_a_call_cannot_move_is_not_searched_at_every_try`, and three more cases of `a_stack_is_heard_in_a_mapping_in_a_long_write_and_with_escaped_newlines`.

**Cost.** Text that a call can't move, that isn't at its end and that is never offered again, is not heard. A `writev` to a socket still has the end of every range searched.

**Found by** an independent tester of the newest fixes, and the enlarged pipe by the author of this fix.
