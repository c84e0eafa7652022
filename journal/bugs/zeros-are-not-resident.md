# Memory that was filled with zeros didn't count as resident

**How it showed.** A process filled 100 MiB with zeros, and its figure in `/proc/self/statm` didn't grow. A check of that figure missed such a leak.

**Found by** a review of the code that first gave guests those figures.

**Cause.** Only the real machine sees a page being touched, so the kernel went by what the page held.

**Fix.** Private pages of zeros that have had a store count once they take 32 MiB, and a quarter of what else is resident. If the real machine says that they may, the run begins again with that host's first stores watched.
[The design entry](../residency.md#pages-of-zeros) has the options. [Shared memory](shared-zeros-are-not-resident.md) came later.

**Test.** `host_figures.rs`: `pages_that_were_filled_with_zeros_are_resident_however_the_run_is_computed`, and `pages_that_were_only_read_are_not_resident_and_cost_no_second_attempt` for the other side.

**Cost.** A process that asks while it has 32 MiB of zeros gets one more record, and a question to the engine for each look. Only one that has really stored so many is watched.
