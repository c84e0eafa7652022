# A clean page hid a race inside an update

**How it showed.** Two counted processes on two CPUs made an unlocked `inc` in a shared mapping of a file, each as its first store into that page. Of 16,000 rounds none lost an update. Before
[clean pages were read-only](store-dated-late.md), 236 did.

**Cause.** A thread that was preempted inside an update has the value that it loaded put back. That write failed on a clean page, so the instruction began again and was atomic.

**Fix.** The page becomes dirty before the load, as on Linux, and again before the store. With only the first, an `fsync` after each update cleaned the other's page in between, and hid all 86 races of 3,000 rounds.

**Test.** `processes_race_inside_their_first_update_of_a_mapped_page` in `counted.rs`.

**Cost.** None, but the digests of counted runs that meet this change.

**Found by:** not recorded.
