# Under `slow_disk`, each finished sync woke every waiter

**How it showed.** 4,000 threads that synced five times each took about a second of real time with no fault, and over 25 s with it.

**Cause.** Each wait armed a timer that notified the device's one channel (`filesystem/disk/delays.rs`).

**Fix.** A slow call has a deadline of its own. The channel is notified only when a fault ends.

**Test.** `the_end_of_a_slow_sync_wakes_only_its_thread` in `crowds.rs`.

**Cost.** None. Threads wake in another order, so digests under `slow_disk` change.

**Found by:** an independent test of the kernel.
