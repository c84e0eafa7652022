# A slow `msync` compared the whole file

**How it showed.** 300 syncs of one page each took 30 s on a file of 64 MiB.

**Cause.** A sync submitted all dirty pages, whatever its range.

**Fix.** `msync` submits only its range.

**Test.** `slow_syncs::a_slow_msync_submits_only_its_range`.

**Cost.** None.

**Found by:** an independent test of earlier fixes.
