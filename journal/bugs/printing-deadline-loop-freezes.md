# A loop that printed until a deadline froze all hosts

**How it showed.** A Python loop worked until a deadline and printed each round. It was never counted, and the attempt ended with 4.

**Cause.** Work was left out if its thread seemed to wait for nothing. Printing reset the count of clock reads by which we guessed that.

**Fix.** [Only past work decides](../past-work.md) that a host is counted, with no exemption.

**Test.** `a_loop_that_is_alone_is_counted_whatever_it_waits_for` in `past_work.rs`.

**Cost.** A long plain job is now counted, and takes up to three times as long.

**Found by:** an independent test of execution.
