# A daemon's search for files was taken for a wait

**How it showed.** A daemon that looked for 50,000 different files took 92 simulated seconds, and any other process 1.2. It came with [naps](busy-poller-freezes.md).

**Cause.** Rounds were compared by registers and frames alone, so each `ENOENT` was the same poll.

**Fix.** The hash of what the call read and wrote is part of a round's state.

**Test.** `nor_is_a_daemon_that_looks_for_one_file_after_another` in `polling.rs`.

**Cost.** None.

**Found by:** not recorded.
