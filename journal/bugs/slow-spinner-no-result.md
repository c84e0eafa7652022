# A slow loop used up `cpu_budget` on its way to being counted

This is still open for a loop that keeps moving new data, or printing.

**How it showed.** A loop whose instructions are slow, as when each round misses the cache, ended its attempt with exit 4 before it had done the work that has a host counted.

**Found by:** not recorded.

**Cause.** Metered time was forgiven in the debt of a stalled host, but not in the five budgets of a working one.

**Fix.** It is excused in both for as long as its stretch lasts, since that leads to counting. If new data or the next half second end the stretch, the time is owed after all, so a host that is never counted still ends its attempt. The warning after 4 s stays.

**Why the rest has no fix.** A loop that writes a new line after each part of its work does what a compiler or a database's recovery does. To count it, a stretch would have to outlast new data. Any process with 320 ms of real time in half a simulated second would then be metered, which every JVM's start has.
A second, higher limit moves that line, but ticks must allow 60 units a nanosecond: to spare starts of 30 s it would be 1.8 × 10¹², or minutes of work before any result. `execution: counted` gives one at once, as the error says.

**Test.** `a_slow_loop_is_counted_however_small_the_budget_is` in `past_work.rs`.

**Cost.** `cpu_budget` no longer bounds such a loop. At 50 ns a unit, the limit is 20 minutes away.
