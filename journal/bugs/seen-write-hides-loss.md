# A write that had timed out hid a later loss

**How it showed.** A write of 1 timed out and was then read. Redis acknowledged a write of 2 and lost it. The final read gave 1, and `no_lost_writes` passed.

**Cause.** Any write with no outcome could be the last, for good.

**Fix.** A write has taken effect once a read or a cas has seen a value that only it can have given, and so has the write that such a cas itself saw. A cas that was left open before the last acknowledged write can follow that only if its old value did.

**Test.** `a_write_that_is_known_to_have_come_earlier_hides_no_lost_one` and `a_loss_is_found_exactly_if_no_order_explains_the_final_value` in `crates/consistency/tests/histories.rs`, both against trying every order.

**Cost.** Each final read indexes its key's writes by value. Of two open writes with one value, either may still come last.

**Found by** an independent test of the clients.
