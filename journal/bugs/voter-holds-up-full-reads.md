# A keeper that kept its vote held up reads from full keepers

**Found by** a review of the code, of a test that had been loosened to let it pass.

**How it showed.** C was silent, and A and B were full. One of the two left the cluster at the next block. The other still voted, with no majority. If it lacked the last block of the one that had left, nothing could be read until C returned.

**Cause.** Silence alone never makes a voter leave, since the silent may come back with their votes. But [journals are read with no cluster](dead-keeper-stops-full-reads.md) only when they are equal, and a voter merges none.

**Fix.** A voter leaves if no majority of voters answers, a full keeper waits, and its vote is of no use: it has no room for one round either, or a keeper that waits has facts that it lacks (`fleet/src/keeper/read_only.rs`). It then merges like any other.
To leave whenever a full keeper waits would be simpler. But a keeper that is merely low on room can't found a cluster again, so a short pause of the third would then stop all writes.

**Test.** `full_keepers_that_have_kept_running_are_read_without_a_dead_one` in `tests/tests/keepers/disks.rs`, with its first workload again.

**Cost.** If the full keeper dies after that, the one that has left waits for it, where it could have gone on with the third.
