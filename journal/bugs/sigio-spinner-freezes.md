# A spinner never got its SIGIO

**How it showed.** A lone process computed until a datagram raised `SIGIO`. The attempt ended with 4.

**Cause.** Its work was left out, since our list of what may send a signal lacked descriptors with an owner.

**Fix.** [Only past work decides](../past-work.md) that a host is counted, with no exemption.

**Test.** `a_loop_that_is_alone_is_counted_whatever_it_waits_for` in `past_work.rs`.

**Cost.** A long plain job is now counted, and takes up to three times as long.

**Found by:** an independent test of execution.
