# Restoring a snapshot went far beyond the budget

**How it showed.** Forked servers under a `memory_budget` of 270 MiB took up to 406 while they were restored.

**Cause.** Restoring let the guard of memory in, but only if that happened to be waiting. It fills memory sooner than the guard looks.

**Fix.** The guard grants an allowance, which is the room that is left. When that is spent, restoring waits until the guard has measured, parked and granted again. It reads every guest anew for that, since a guest's own time shows nothing of what the engine has filled. Such runs now peak between 250 and 305 MiB.

**Test.** `restoring_does_not_outrun_the_guard_of_memory` in `snapshots.rs`.

**Cost.** Near a limit, restoring waits up to 10 ms for each grant. One run of 0.5 s now takes 0.8, and others got quicker.

**Found by:** an independent review, which saw that the check of this peak had left the tests.
