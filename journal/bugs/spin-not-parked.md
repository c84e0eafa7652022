# A plain spin was not parked after an earlier back-off

**How it showed.** The run ended with exit status 4, and blamed a loop that counts.

**Cause.** Each inspection that ran out of steps doubled the next, which then had to be saved up for over minutes.

**Fix.** Every 4 s of silence gives a free inspection: of 1,024 steps, and of twice as many half as often, up to 16,384.

**Test.** `a_loop_is_caught_however_much_has_been_spent_on_an_earlier_one` in `spins.rs`.

**Cost.** At most 750 more steps a second, in a thread that makes no call and whose samples repeat. No digest changes.

**Found by** the review that began this round of fixes.
