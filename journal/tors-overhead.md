# What Tor pays beside its own work

**The problem.** [The full network](large-tor.md) took 3,427 core-s with default settings, against an aim of 2,050. We suspected the metering of keys, since that run translated 4.6 million blocks.

All figures are from single runs on a virtual AMD EPYC with two to nine times more work than processors. So the counts are firm, and the CPU times are not.

## The profile

This is the release of `9687e2fe` with 300 relays and 1,000 clients, by `perf`'s cpu-clock. The run reported 670 core-s, and we don't know why a fifth of that had no sample.

| | core-s | chiefly |
|---|---|---|
| programs, in place | 333 | libcrypto 186, tor 77, libc 44 |
| Linux | 80 | page faults 25, wake-ups and switches 18, signals 8, forks and mappings 9 |
| the shim and the kernel | 59 | entering and leaving the cache 9, turns and prefetching 12, hashing and reading pages 5 |
| translated code, and the translator | 38 | keys |
| the engine | 13 | |

**The roofline** is the programs, and the third of the translated code's time that they would need in place: about 350 of 524. So the run took 1.5 times that. If the full run has those shares, its programs alone
took 2,300 core-s on the machine that gave 3,427. The aim of 2,050 comes from a machine on which they took 1,680, and is better read as 1.2 times the programs.

## What was changed

The counts are for 45 relays and 150 clients with `execution: native`, before and after, with one digest. The shares are those of the profile, and no pair of runs has timed them.

| change | count | share of the CPU |
|---|---|---|
| **A table that leads nowhere leaves no page in doubt** | real faults: 418,000 to 1,400. Translated blocks: 6,700 to 0 | about 5% |
| **Linux is asked before untouched memory is read** | it was 330,000 of the 655,000 page faults of 43 Tors | about 2% |
| **A guest is told by its process group** | one `waitid` fewer for each move, beat and visit | under 0.5%, but 6% in one run beside many compilers |

**The page in doubt.** We had taken Tor's faults for the spread-out price of libcrypto's tables. Nearly all were at one address: the last thirty instructions of GHASH, which share a page with its table.
Two of the table's entries decode as loads of `fs` and `gs`. One is followed by an invalid opcode, and the other, a few instructions on, by a call to nowhere. So the patcher now takes such an instruction for data if it runs
straight into one that no program could hold. The rare instructions, such as `rdrand`, keep their page in doubt as before. The others were already trusted inside an operand.

| option | why not |
|---|---|
| copy the function's end to a trampoline | trampolines decide where libraries lie, so digests would change |
| redirect the jump at run time, once it has faulted often | a guest that reads its code would see real time |

A cache that metering had filled was dropped at a later fault. With no faults left, it is now dropped when the host tidies too.

**Untouched memory.** glibc's `qsort` calls `sysinfo`, and [the look](residency.md) then read 30 MiB of zeros in each Tor, with a fault for each page. `mincore` would be wrong on a machine with swap. The engine's
count of a process's own pages is not, so a run of 1 MiB or more with none is passed over.

**`waitid`** takes the lock that every fork and exit on the machine needs, and `getpgid` takes none.

## What was not

- **Metering keys** costs 8% at 45 relays (88.8 core-s against 82.4, side by side), and less among more clients. Metered big numbers run 2.2 times as long, since each short loop waits for its counter in memory.
  To unroll such loops must leave each slice's end where it is, or digests change, and would gain an estimated 1.3%. To meter later needs a tighter bound than 12 units a cycle at 5 GHz, and a virtual machine doesn't know its clock.
- **Parking** had no hot spot: compression was 0.9% of a run in 700 MiB, and decompression under 1%. Most of its cost is Linux's faults and `mprotect`.

## Node.js

A peer's cache takes 9.1 MiB: 2.6 of code, 1.2 of stubs, and 5.3 of tables. With `execution: native` it takes 5.3 MiB, for 14,000 blocks in place of 26,000.
So two fifths of it are not generated code and its runtime, as we had thought, but metering, most likely [the watches for a doubling](lean-translations.md#not-built).

`c5df2569` dropped the whole cache at a tidying once a fifth of its blocks counted, among 100 hosts or more. It translated 21% more blocks and saved nothing: the watches go on for as long as the program runs, and the cache was as large again by 30 simulated seconds.
The next attempt should keep the blocks that count in tables of their own, and drop only those. That would save up to 4 of a peer's 18 MiB, where Shadow's peer takes 11. The rest needs translations that processes share.

## The sweep through a fleet

`cargo xtask bench tor-story` sweeps eight forked, chaotic seeds on two workers of four processors, and replays a failed fetch from time zero on twelve. It has passed with 9 relays and 15 clients, and has not been run larger.
Each worker made the start once for its snapshot, and so did the submitter. It showed two costs.

- Restarted relays [had runs begin again](bugs/restarted-relays-restart-run.md). That is mended for 100 hosts or more.
- **Six of the eight seeds were run again from time zero,** one of them for kinds of failure that the first seed had had too. Each worker reruns the lowest seed that it has itself seen of each kind.
  That costs more than the fork saves, and is not mended.
