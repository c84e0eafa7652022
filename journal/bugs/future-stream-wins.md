# A queue from a clock that was ahead could always win

Everybody uses the stream with the highest number, which was its maker's time. One that was dated in the future, and couldn't be deleted, hid every
later one. This is half of K89, and was found by reading.

**Cause.** A new stream's number didn't depend on the old ones.

**Fix.** It is higher than all that exist. Closing a queue also goes on past a stream that can't be deleted.

**Test.** `a_new_stream_comes_after_one_that_is_dated_in_the_future` in `crates/sweep`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K89).
