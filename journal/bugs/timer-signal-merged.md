# Of two timers with one signal, the second was lost

**How it showed.** A program that tells its POSIX timers apart by `si_value` never heard of one that expired while the same signal was
pending, or while its queue was full. Likewise, an event for `F_SETSIG` that found the queue full vanished.

**Cause.** Both were sent like any other signal, which is merged or refused.

**Fix.** As on Linux, each timer has a place of its own in the queue, and a plain `SIGIO` stands for an event that has none.

**Test.** `timers_with_one_signal` and `sigio_for_a_full_queue` in `tests/guests/task_corners.c`.

**Cost.** Nothing.

**Found by:** not recorded.
