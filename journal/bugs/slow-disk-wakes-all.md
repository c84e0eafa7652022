# Under `slow_disk`, each finished sync wakes every waiter

This is still open.

**How it showed.** 4,000 threads that synced five times each took about a second of real time with no fault, and over 25 s with it. No verdict changes.

**Cause.** Each wait arms a timer that notifies the device's one channel (`filesystem/disk/delays.rs`).

**Fix.** None yet. A slow call could be woken by its own timer, and the channel be kept for the end of a hung disk. That would change only speed.

**Test.** `tests/known_bugs/kernel/slow-disk-wakes-all`.

**Found by:** an independent test of the kernel.
