# A second digest was suspected under `nohz_full`

**How it showed.** It never did. A processor with `nohz_full` may stop its tick while one process runs, and [ticks bound a host's native work](../past-work.md). Linux's documents say that a CPU timer keeps the tick going, but nobody had tried that.

**Found by:** a review of the code.

**Outcome.** Debian's Linux 6.1 was booted under QEMU with `nohz_full=1`, and a run was confined to that processor. It has a thread that is parked, and a computation 4% over the limit that makes no call. Its host was counted from the same point as on the real machine, and the runs were alike. No code changed.
An emulated processor is slow, so this shows that the ticks come, and not how near to the limit a quick processor gets between two.

**Test.** `a_processor_with_nohz_full_counts_a_host_from_the_same_point` in `machines.rs`.
