# A spin through many pages of writable code was never parked

**How it showed.** A loop that waited for another thread, and ran through 101 pages of [generated code](disguised-instruction.md), used up `cpu_budget`. Before such code was translated, it was parked at once.

**Cause.** A step lets the processor run its page, which also lifted the watchdog's guard against stores. So each such page was counted as written, and a loop that writes to 64 is taken to be working.

**Fix.** The guard is put back before the step, and after it.

**Test.** `a_cycle_may_run_through_many_pages_of_writable_code` in `spins.rs`.

**Cost.** Two more real calls for each of the watchdog's steps in writable code.

**Found by:** not recorded.
