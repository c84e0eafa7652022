# Differences from Linux that only the manual tells of

**How it showed.** [The limits](../../docs/limits.md) list differences at which no run stops. Each was read again, with the question whether some real Linux could give the same answer.

| difference | outcome |
|---|---|
| `oom_score_adj` and `SO_DONTROUTE` changed nothing | [Both](oom-adjustment-ignored.md) are [obeyed](dont-route-ignored.md) now |
| No gateway, no `EHOSTUNREACH`, a control group that counted nothing | Fixed earlier: [the first](no-default-gateway.md), [the second](no-host-unreachable.md), [the third](cgroup-counters-stay-zero.md) |
| A synced file keeps its name, though its directory wasn't synced | [ext4, XFS and Btrfs all do that](../power-cuts.md#a-synced-file-in-an-unsynced-directory) |
| No `atime`, swap, core files, huge pages, access control lists, Fast Open, ECN, pacing or search domains | Absent as a whole, as on a Linux that is set up so. The mounts say `noatime` |
| `MADV_FREE` discards at once, a FIN is acknowledged at once, io_uring keeps the order of operations on files, the seed picks among waiters | Within what the interface promises |
| Clock skew misses `rdtsc` and TCP's timers | So does a slew on Linux |
| Hard links, private mappings, lent pages, and holes on tmpfs | Each is a known issue with a script of its own |
| Untouched pages count as resident, and free memory never falls | [Fixed](../residency.md), but for pages that hold only zeros |
| Faults, context switches and a process's `io` stayed zero | Fixed. The whole disk's traffic and the load still do |

**Cause.** Only the real machine sees a page being touched, and its answer would differ between machines. The other counters were never built.

**Fix.** Each thread counts its switches and transfers, and a process adds them up as Linux does. Resident and free memory, peaks and faults come from [a look at the pages](../residency.md) when a guest asks.

**Test.** `tests/guests/task_usage.c` against Linux, and `host_figures.rs`, which also compares runs that are packed, parked, disturbed and begun at a snapshot.

**Cost.** Two additions for each read, write or sleep, and a look at the descriptor after each write.

**Found by:** a reading of the manual's admissions.
