# A submitter could wait for ever for its own read of the layers

**How it showed.** By reading, and then in a test. Seven sweeps on a real queue, whose seeds waited for 64 files, didn't meet it.

**Cause.** [Readers share what they know of the layers](stalled-write-of-old-files.md), under a lock that they held while they asked the store. A submitter doesn't poll
its reads while it runs a waiting seed itself, and that run needs the lock too.

**Fix.** The lock is held by a task of its own, which goes on whether or not its caller does.

**Test.** `a_read_that_is_put_aside_holds_up_no_other` in `crates/sweep/src/tests/marks.rs`.

**Cost.** A task for each record that a submitter hears of.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
