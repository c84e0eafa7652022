# A large result that had rotted was not made again

**How it showed.** It rotted on every keeper, and `sweep --verify` gave it up, and then waited.

**Cause.** The dispatcher had read the result before, and so handed out no job for it.

**Fix.** It reads a sweep afresh when one of its facts is given up (`dispatch/src/office.rs`).

**Test.** `a_large_result_that_has_rotted_and_been_given_up_is_made_again` in `crates/sweep/src/tests/dispatch/recovery.rs`.

**Cost.** None known.

**Found by:** an independent test of the fixes to stores and fleets.
