# A snapshot served a scenario whose later link differed

**How it showed.** With `faults_after` and a link that a fault had slowed, a run began at the snapshot of a scenario with another later fault. It had another digest than a plain run, and its link carried five times its bandwidth.

**Cause.** A packet's times are fixed when it joins a queue, so a snapshot's past includes the changes of a link for as long as it may be booked. While the faults' origin is undecided all their times read as never, so only the normal, quick link was counted.

**Fix.** The past takes each change at its earliest time.

**Test.** `snapshots::a_later_change_of_a_slowed_link_is_part_of_the_past_when_faults_wait_for_readiness`.

**Cost.** Such scenarios share fewer snapshots.

**Found by** an independent test of the core.
