# A process that forked under a tight budget ended the run

**How it showed.** On a busy machine, one test of parking ended with "out of memory: the run needs about 152 MiB in 3 processes", within a budget of 150.

**Found by** CI.

**Cause.** Parking took only pages that one process had to itself. A process that had outgrown the budget between two checks, and then forked, had none. A try that parked nothing also ended
the run with no new census, though a guest may have been exiting meanwhile. The failure in CI was not reproduced, so either may have been its cause.

**Fix.** When nothing else is left, all pages of the processes that share some are parked, and the store keeps each once. The run ends only if two censuses agree, and a try between them has parked nothing.

**Test.** `parking.rs`: `pages_that_forks_share_are_parked_when_no_others_are_left`, in which 24 generations each add a table and fork at once. It fails without the fix on an idle machine too.

**Cost.** None for a run that passed before. A shared page that comes back is a copy for each process.
