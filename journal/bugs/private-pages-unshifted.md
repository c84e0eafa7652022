# A private mapping kept its changes to pages that `fallocate` had moved

**How it showed.** Random calls on mapped files gave other bytes than on Linux, after `FALLOC_FL_COLLAPSE_RANGE` or `FALLOC_FL_INSERT_RANGE`.

**Cause.** Only the pages beyond the new end were dropped. Linux drops all from the start of the range.

**Fix.** So do we.

**Test.** The guest `memory_shifted.c`.

**Cost.** Nothing.

**Found by** a random test; whose is not recorded.
