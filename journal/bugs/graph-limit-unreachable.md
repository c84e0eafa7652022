# The 10,000 graph nodes that are allowed didn't fit

**How it showed.** Above about 7,660 nodes with hosts, a run found all paths and then exited with 4, about "896 MiB of routes".

**Cause.** The limit and the size of the world's region were two constants in two crates.

**Fix.** The region has 1,920 MiB.

**Test.** An assertion beside `MAX_NODES_IN_USE` fails the build unless the largest matrix fits, with 256 MiB to spare.

**Cost.** Address space only, since the region is sparse.

**Found by** an independent test of sizes.
