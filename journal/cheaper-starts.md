# Cheaper starts and ends

**The problem.** Starting and ending 3,900 processes took 6.5 of a 20-second run's 29 core-seconds, and much of it ran under one lock or on
one thread. The target was 0.6 of `77cac5d`'s processor time. **It is missed by far:** we reached 0.9 to 1.0 on one processor, where the noise is as large as the gain. Small runs and shell scripts gained more.
All figures are from a crowded 32-processor AMD EPYC, with the builds in turn. No digest changed.

## Where the time goes

These are milliseconds in one profile of each build, taken of the whole processor, since a process's own profile stops before its exit. The parts
that we didn't touch also fell by some 8% between the two, so that much of each gain is noise.

| | `77cac5d` | after | what changed |
|---|---|---|---|
| the shim, the linker and the program | 1,635 | 1,503 | nothing. Two thirds are the shim's, and no file of it has over 13% |
| page faults | 1,100 | 947 | the catalog's first piece is open from the start, which saves a signal |
| `mmap`, `mprotect`, `pread` | 1,504 | 1,246 | small data segments are anonymous copies |
| `fork` and exit | 1,281 | 935 | forkers, and those copies |
| `fsync` | 127 | under 15 | after `syncfs`, only files that have bytes are synced |
| making and opening the hosts' files | 305 | 367 | nothing |

| processor seconds | before | after |
|---|---|---|
| 3,900 starts, against the parent | 7.10, 5.68, 5.77 | 6.28, 5.13, 5.89 |
| the same, against `77cac5d` | 5.89, 6.47, 5.96, 5.59, 5.18, 5.98 | 6.28, 5.13, 5.89, 6.89, 4.63, 5.41 |
| Driftnet's first second on four workers, against `77cac5d`, with [the packet log](packet-log.md) too | 9.48, 9.42, 9.58 | 7.65, 7.90, 8.78 |
| `/bin/true`, median of 15 | 0.071 | 0.036 |
| the small Driftnet, median of 7 | 0.46 | 0.41 |
| `sh` runs `/bin/true` 1,000 times | 0.94, 0.96, 0.91 | 0.52, 0.50, 0.45 |
| `sh` runs 400 pipelines | 1.33, 1.23, 1.01 | 1.12, 0.99, 1.12 |

## The changes

They were built together, so only the profile, and the workloads that just one of them touches, say what each gains.

- **A forker for each worker** replaces the binary tree. There a process had six ancestors on average, and Linux links each of its anonymous mappings to all of them.
  No worker could begin until the last process was there, which took 0.3 s on four workers.
- **Anonymous data.** Linux keeps all mappings of the inputs in one tree, under one lock. Inserting there alone was 8% of the start on four workers.
  A third of those mappings were data. `MADV_DONTNEED` must now map such pages again.
- **The reaper waits** until all guests are dead. Each `wait4` had looked through all living children, which was 4.7% of the command when it had a processor of its own.
  Meanwhile the hosts' folders are finished. They are then listed side by side, and each file is looked at once. We have no figure for those on many workers.
- **A spare process** for a host that has made 16 address spaces is the whole gain of the shell's loop. Pipelines really fork, and gain nothing.
  Runs of over 64 hosts keep none, since a health check would double their process ids.
- **Fewer threads** are the gain of `/bin/true`: 32 of Rayon's spent half of the run looking for work.

## Not built

| | why not |
|---|---|
| templates | A model that forks from a linked process takes 1.56 s, and 4.51 s if each links itself. But a template fixes addresses, and only four of Driftnet's processes share a home. The linker also reads `AT_RANDOM` at once, so hosts would share their stack canaries. It needs fewer homes, and new digests |
| no files for silent processes | it would save some 5%, but scripts may open any process's `stderr` |
| no process until a host's first event | only the host's kernel knows when that is, so each has a turn at time zero |
| fewer page tables | a process has 19, of its 100 pages. Four are Linux's deposits for huge pages, and eight follow from Linux's own layout |

We had guessed that a process which is forked just before its turn would run much faster for its warm caches. It doesn't: the cost is in its hundred fresh pages
and fifty mappings. Only a template would share those.
