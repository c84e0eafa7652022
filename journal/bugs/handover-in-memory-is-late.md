# Spinning handovers that showed only in memory were late

**How it showed.** Two threads handed over 10,000 times by spinning, with the count in memory, and then aborted. A run of 200 ms passed.

**Cause.** Parkings were short only while a thread came to new registers. Otherwise each lasted 100 µs, with no evidence that the threads were idle.

**Fix.** Parkings are short unless [a look at the memory](../churn.md) has found nothing new there either.

**Test.** `a_job_whose_handovers_show_only_in_memory_fails_in_time` in `past_work.rs`.

**Cost.** Such threads hash 128 KiB for each parking. Not measured.

**Found by:** a reading of the fixes to counting and parking.
