# One large process in a sample counted many times

**How it showed.** Beside 250 small processes, one of 400 MiB counted eight times. Workers then refused a sweep that its submitter had made in the same memory.

**Cause.** A sample of 32 guests was scaled up, whatever it held.

**Fix.** Once one guest has over a quarter of a sample's memory, and would stand for over 256 MiB, that run's census measures all guests. To drop the largest instead would undercount a few large servers. [No estimate refuses a sweep](inflated-memory-refuses-workers.md) now, either.

**Test.** `one_large_guest_in_the_sample_counts_once` in `engine/src/census.rs`.

**Cost.** Such a run is measured less often, since measuring keeps to its share of the time.

**What is left.** A large process that the sample misses is still not counted.

**Found by** an independent test of the fleet.
