# A fast timer lost overruns, and its next signal was late

**How it showed.** A timer of 100 µs whose signal was taken after 950 µs reported one overrun and not eight, and was silent for up to 1 ms
more.

**Cause.** While its signal is pending a timer is looked at only every millisecond, and nothing caught up when the signal was taken.

**Fix.** Taking the signal counts the expiries up to now, and arms the timer for its next one. That goes for `ITIMER_REAL` too.

**Test.** `overruns` in `tests/guests/task_corners.c`, and `a_fast_timer_whose_signal_was_taken_late_gives_the_next_on_time`.

**Cost.** A fast timer gives more signals, as on Linux. Below 10 µs they are spaced by that much, so that a handler can't starve its
program.

**Found by** the review that began this round of fixes.
