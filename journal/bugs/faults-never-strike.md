# An unrelated slow queue put all faults off past the end

**How it showed.** With `faults_after` and a `link` fault, an idle host with a `codel` queue delayed every fault by 12 s, and the run passed untested.

**Cause.** Faults waited for the slowest queue of all, and nothing compared their origin with the stop time.

**Fix.** They wait only for the queues that a change touches: the host's own for a rate, and the uplinks for a latency. A fault for which that leaves no time [fails the run](hunt-drops-faults.md).

**Test.** `network_faults::faults_wait_only_for_the_queues_that_a_change_of_a_link_touches`.

**Cost.** An early change of jitter, duplication or reordering now waits for the uplinks too.

**Found by** the review that began this round of fixes.
