# `adjtimex` steered `CLOCK_MONOTONIC_RAW` (K27)

**How it showed.** A time daemon that measures its crystal by that clock saw its own corrections.

**Cause.** It was another name for `CLOCK_MONOTONIC`.

**Fix.** It is a clock of its own, which follows skew and nothing else.

**Test.** `a_time_daemon_can_steer_slew_and_step_the_clock` in `host_faults.rs`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes (K27), among the problems that were already recorded.
