# A launcher was blamed for a start that the run cut short

**How it showed.** If the run ended while a launcher ran again after a fault, it failed as "still running".

**Cause.** Every start was judged like the first.

**Fix.** One that has ended as expected before has its `recovery_time`, without its pauses. One that never has is still blamed, so a workload that never completed doesn't pass.

**Test.** `services::a_launcher_that_a_fault_runs_again_has_its_time_to_recover`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
