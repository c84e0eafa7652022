# Resident memory, when a guest asks

**Problem.** All committed memory counted as resident, free memory never fell, and faults were zero. A server that sheds load by such a figure did so too early, or never. The real machine knows which pages were touched, but its answer changes with huge pages, swap, parking and snapshots, and every figure goes into the digest.

| option | why not |
|---|---|
| Ask Linux, by `mincore` or `pagemap` | A page that is swapped out or parked looks untouched, and a snapshot drops pages of zeros |
| Follow first stores in every process, as [a container's limit does](bugs/forks-multiply-memory-limit.md) | Exact to a chunk, but every program would pay a fault for each chunk, and again after each fork |
| Follow them once a guest has asked | glibc's `qsort` asks, by `sysinfo`, so that is nearly the same. Not built |
| **Read the pages when a guest asks** | Chosen. What a page holds is the same everywhere. A page that was filled with zeros [needs more](#pages-of-zeros) |

**A page is found once.** It stays resident until it is unmapped or discarded, as on Linux. So later looks read only the pages that were zeros, and bring no parked page back twice. Each page that is found is one fault.

**Other processes.** A handler reaches only its caller's memory. So a read of another's figures, or of free memory, blocks while the kernel visits those that have run since their last look. Forks share their pages, and a plain sum would leave a hundred of PostgreSQL's backends no free memory, so what a family has inherited counts once.

**Peaks.** A program may touch and free memory before it first asks, so committed pages that go away unseen count as touched. That gave 48 MiB where Linux had 32, for a program that had asked all along. So a process that has been asked about is also looked at before it frees memory.

**The ration.** Redis reads `/proc/self/stat` ten times a second. Looks may read 8 MiB of zeros for each simulated second, and run some way ahead of that. Past the ration only the ends of each stretch of zeros are read, so a program that fills a mapping in order and asks after each step still stops in time.
These are CPU seconds of an unoptimised build on a loaded machine, three runs each in turn:

| | before | 1 GiB ahead | 16 looks ahead |
|---|---|---|---|
| the Redis example, five servers | 0.93, 0.73, 0.72 | 1.75, 1.49, 1.34 | 1.19, 0.94, 0.89, against 0.55, 0.50, 0.56 before |
| the PostgreSQL example | 6.9, 5.5, 5.6 | 6.1, 5.3, 4.6 | |
| three JVMs that only start, one run | 2.0 | 2.8 | |

So each Redis cost about 3 ms more for each simulated second in that build. The JVMs pay for their first look, which takes a real fault for each untouched page of the heap. On a machine with no swap, `mincore` could say which pages need not be read. That was not built.

**Where the time went.** By `perf`, about half of what Redis paid was for the pages of zeros: each look cleared a buffer, copied the page into it, and tested the words one by one.
Now the shim tests a page where it lies, with SSE2. The answer is the same, and so is the example's digest. These are CPU seconds in the shim, for the Redis example with one worker, three runs each in turn:

| the quick shim, with a copy | the quick shim, in place | the release of `2d8b375`, which never looks |
|---|---|---|
| 0.68, 0.58, 0.62 | 0.45, 0.43, 0.40 | 0.10, 0.09, 0.10 |

The last column is an optimised shim, so most of that gap is the build's. Of what is left, 0.07 s is the test for zeros, which no build makes faster, and up to 0.10 s is spent in maps and iterators, such as a look's walk over the mappings.
An optimised shim was not measured. A smaller ration would cut the first part, but would make the figures less true, and was not tried.

## Pages of zeros

A page that was filled with zeros looks like one that was never touched, so [a leak of such pages was missed](bugs/zeros-are-not-resident.md). None of the first three options was built.

| option | why not |
|---|---|
| Count a chunk of 2 MiB that has had a store and holds only zeros | `malloc`'s headers put data into every chunk |
| Write-protect one page in 64, and go by those | Every program pays two real mappings and a signal for each |
| [Watch first stores](first-stores.md) in every process that asks while it has many zeros | Every JVM does, by `sysinfo`, and would begin again and pay a signal for each page |
| **Watch them only if the real machine says that many may have had a store** | Chosen |

The answer must not depend on the machine, so it is defined without it: stored zeros count if they take 32 MiB and a quarter of what else is resident, and else not at all. The machine gives only an upper bound.
If that is below the threshold, a watch would add nothing either. The bound is the sum of the process's own pages in Linux's tables, swapped ones included, its parked pages, and the zeros that snapshots have left out.
A bound that is too high costs a second attempt. Before Linux 6.7 that happens to a process that has forked, since a page that was only read then looks like one that is shared.

A replay of one host can't begin again, so the trace records the need wherever there are enough zeros, stored or not, and such a replay always watches.
