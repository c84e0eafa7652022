# The stop for a changed lent page depended on the horizon

**How it showed.** A counted program that ended in `LentPageChanged` had another digest under `--disturb`, in 14 of 14 replays.

**Cause.** The run stopped as the thread entered the kernel. A thread that comes to a call enters before it pays for its work, or after, as the horizon allows.

**Fix.** The change is noted at once, but the run stops only when the work is paid for.

**Test.** `a_counted_program_is_stopped_for_a_lent_page_at_one_time_wherever_the_horizons_fall` in `memory.rs`.

**Cost.** None.

**Found by:** not recorded.
