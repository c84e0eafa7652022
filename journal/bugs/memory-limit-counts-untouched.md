# The fault `memory_limit` counts untouched pages

**How it showed.** A daemon that had touched one page of 256 MiB was killed by a limit of 64 MiB.

**Found by:** a reading of the manual's admissions.

**Cause.** The fault goes by committed bytes.

**Fix.** The kill stays, and the verdict has two bounds. Linux would have charged no more than is committed, and no less than the [pages that aren't zeros](../residency.md). If those fit the limit, the failure is marked undecided, and prints its line for `allow`. A leak that is killed as it asks for more is undecided too: it might have stopped there.

**Why not exactly.** A container's limit [follows first stores](forks-multiply-memory-limit.md), but from the container's start. A fault may begin at any time, and must change nothing before then, or snapshots would be wrong. To count the pages that aren't zero at its beginning would pass a leak of zeros. Neither was built.
Two more designs were read through, and not built. To follow stores from the start wherever the scenario lists the fault can't foresee an order, and the extra faults end a counted thread's slices, so the fault would change the past.
To follow them from the fault's beginning still counts all that was mapped before. And either would pass a leak of untouched mappings, which the manual says is caught, and `fault_targets.rs` tests.

**Test.** `a_budget_that_only_untouched_pages_break_leaves_the_run_undecided` in `fault_targets.rs`.

**Cost.** One read of the victim's memory.
