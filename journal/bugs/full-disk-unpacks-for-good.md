# A full disk was remembered as a trait of the program

**How it showed.** With fewer process ids than hosts, every run after one that had met a full disk ended with 4, until the cache was deleted.

**Cause.** That there was no room for a packed host's packets went to the cache like any other obstacle to packing.

**Fix.** It lasts only for its run. A note that 0.11.0 has left is for another build, and any wrong one is [dropped at the first error](../ladder-of-plans.md).

**Test.** `a_run_whose_packets_outgrow_the_disk_begins_again_unpacked` in `packing.rs`.

**Cost.** Each run on such a disk finds that out for itself.

**Found by:** an independent test of the guards.
