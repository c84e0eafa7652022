# Full keepers answered no read

**How it showed.** With every keeper's disk full, `results` failed after 60 s. All came back when there was room.

**Cause.** A keeper answered only as a voter, and to become one it starts etcd on a new folder, which needs room. An answer from its journal alone could lack confirmed facts.

**Fix** (`fleet/src/keeper/decision.rs`). A full keeper waits, and no cluster is founded unless a majority has room. For each read meanwhile, a keeper asks all the others. It answers if they all wait,
its journal includes each of theirs, and a majority has all of it. So the answer lacks no confirmed fact, and has none that a minority holds. A voter keeps 8 MiB allocated beyond its journal's end,
so that it can still merge the last blocks of a keeper that was ahead.

**Not chosen.** A majority of the journals is not enough, since two old disks may agree, unless they [have served since they were opened](dead-keeper-stops-full-reads.md).
With etcd's folder in memory, the first block that the journals couldn't take would stop every later read.

**Test.** `while_most_disks_are_full_reads_go_on_and_stay_right` and `results_are_listed_by_a_lone_keeper_that_starts_on_a_full_disk` in `tests/tests/keepers/disks.rs`.

**Found by** the promise check.
