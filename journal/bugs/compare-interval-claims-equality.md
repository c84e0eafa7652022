# `compare` gave an interval of no width for a rare difference

**How it showed.** A stall in one seed of 40 raised a mean by 480%, and 8 of 20 comparisons said "+0.0% to +0.0%".

**Cause.** An interval's width comes from the spread that was seen.

**Fix.** A figure that is equal in each seed has no interval. No interval can cover an event of unknown size that no seed has shown, so the table says how common such an event may be: the share whose absence from all seeds has the chance of the risk, or 14% for 20 seeds.

**Test.** `seeds_that_are_all_equal_give_no_interval` in `tests/tests/compare.rs`.

**Cost.** `low` and `high` are null for such a figure.

**Found by** an independent test of the project's assumptions.
