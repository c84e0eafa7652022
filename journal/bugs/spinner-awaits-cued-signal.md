# A spinner never got the signal of a cued fault

**How it showed.** `while (!stop) rounds++` got a fault's signal if that had an `at`. With `on_output` the attempt ended with 4.

**Cause.** Its work was left out unless a fault with a time was still to signal it.

**Fix.** [Only past work decides](../past-work.md) that a host is counted, with no exemption.

**Test.** `a_loop_that_is_alone_is_counted_whatever_it_waits_for` in `past_work.rs`.

**Cost.** A long plain job is now counted, and takes up to three times as long.

**Found by:** an independent review of the stated limits.
