# A counted spin with an emulated instruction crawled in silence

**How it showed.** A counted thread that waited for a flag, and ran `fsin` or `fnstenv` in each round, took three minutes for a simulated second, with no warning.

**Cause.** It came with [their emulation](vendor-results-silent.md). Each round left the cache for microseconds and earned nanoseconds, and the probe for cycles can't follow a thread through the kernel.

**Fix.** Such a thread is parked by the rule for native ones, when its whole state comes back. For a loop that does change something, the instruction weighs 128, which is about what `fsin` takes.

**Test.** `so_is_one_that_is_counted` in `spins.rs`.

**Cost.** Counted digests of such programs change.

**Found by:** not recorded.
