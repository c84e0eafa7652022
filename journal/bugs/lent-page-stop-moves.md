# The stop for a changed lent page depended on the horizon

**How it showed.** A counted program that ended in `LentPageChanged` had another digest under `--disturb`, in 14 of 14 replays.

**Cause.** The run stopped as the thread entered the kernel. A thread that comes to a call enters before it pays for its work, or after, as the horizon allows.

**Fix.** The change is noted at once, but the run stops only when the work is paid for. [The stop is now gone](lent-page-after-fork.md).

**Test.** `a_counted_program_lends_a_page_alike_wherever_the_horizons_fall` in `memory.rs`.

**Cost.** None.

**Found by:** not recorded.
