# A partition that picked anew took gigabytes

**How it showed.** With 60 hosts that were all watched, 18 s and 2.1 GB, against 1.3 s and 156 MB.

**Cause.** Each watched host got a trigger for every part of [64 picks](triggered-pick-never-changes.md).

**Fix.** Once there are 4,096 triggers, the picks so far repeat. There are at least two. One shared table of picks would keep all 64, and is not built.

**Test.** `fault_draws::a_large_partition_that_picks_anew_has_a_plan_of_the_usual_size`.

**Cost.** Such a partition has few different sides in one run, and up to twice the triggers that it had.

**Found by:** an independent test of earlier fixes.
