# A restored run began again, since its sleeping processes had parked pages

**How it showed.** On a crowded machine, a run that was restored within a small `memory_budget` began again from time zero, "because node0 computed for so long". That happened in four tries of four on three workers.

**Cause.** Linux misses CPU time that comes in short bursts, and a process that finds 48 ms missed since its last look distrusts its ticks. A sleeping process takes no looks, but parks its pages in such bursts.

**Fix.** What Linux misses while a process parks pages is left out, since no guest runs then. Five tries of five then began at the snapshot.

**Test.** `parked_pages_and_heaps_come_back_within_the_budget` in `snapshots.rs` failed without it, but only on a crowded machine.

**Cost.** Four reads of a clock for each visit.

**Found by:** that test, while snapshots' memory was being fixed.
