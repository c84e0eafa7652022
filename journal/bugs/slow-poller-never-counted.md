# A worker that polled seldom froze all hosts

**How it showed.** A worker polled a socket between parts of half a second. The attempt ended with 4.

**Cause.** Its work was left out until it had made some 430 vain polls in a row.

**Fix.** [Only past work decides](../past-work.md) that a host is counted, with no exemption.

**Test.** `a_loop_that_is_alone_is_counted_whatever_it_waits_for` in `past_work.rs`.

**Cost.** A long plain job is now counted, and takes up to three times as long.

**Found by:** an independent test of execution.
