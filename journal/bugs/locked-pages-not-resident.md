# Locked pages were not resident, and moved ones counted twice

**How it showed.** After `mlock`, `MAP_POPULATE` or `MADV_POPULATE_WRITE`, `mincore` said that no page was resident, and `VmRSS` didn't grow. After `mremap` had moved 40 MiB, the peak was 80 MiB.

**Found by** an independent test of files and processors.

**Cause.** [A page was resident only if it held something](../residency.md), although the kernel knows which pages its own calls bring in. And a move counted as pages that go away and others that come.

**Fix.** Those calls make their pages resident, and a move takes along what is known of its pages.

**Test.** The guest `task_usage`.

**Cost.** One insertion into a set for each mapping that such a call covers, and for each resident run that moves.
