# Staying warm between seeds

**The problem.** Each seed of a sweep started a process, wrote the shim to a file, and read, hashed and patched the same programs.
A seed of `/bin/true` cost 30 ms. The targets, against `5da14ae`, were 0.3x for that and 0.6x for the small Driftnet. **Neither is
met on a quiet machine.**

## What is kept, and what isn't

| option | decision |
|---|---|
| a child process that makes run after run, with a pool of files by hash | taken. It is nearly all of the gain |
| skip reading a file whose size, inode and times are the same | not built. A file can change while they stay. A sweep doesn't need it, since its listing gives the hashes |
| patches on disk, by the hash of the program and of our sources | taken. Reading and patching, cold and then warm, in ms: Redis 100, 70, 60 and 40, 40, 30; Python 90, 50, 60 and 40, 40, 40; Node.js 270, 280, 210 and 200, 150, 180. What is left is reading, hashing and copying |
| `vfork` for the shim, one huge page for it in a small run, and `cpuid` once a process | taken. By `perf`, the fork and the copy were each about a tenth of a seed of `true`. Together, on a loaded machine: 10.8, 10.5, 10.3 ms before and 9.0, 14.4, 9.0 after |
| have the child do its parallel tasks on its own thread | taken. Handing them to Rayon's one thread cost 74 `sched_yield`s a seed |

A child whose run failed is never used again. Reruns and second tries get a new one, so every sweep compares warm with cold.

## Figures

Wall seconds of whole sweeps with one job, stored in a folder, on a quiet 32-processor AMD EPYC. The two builds took turns.

| | `5da14ae` | now | ratio of medians |
|---|---|---|---|
| 120 seeds of `true` | 3.16, 3.10, 3.61 | 0.92, 1.14, 1.29 | 0.36 |
| 25 seeds of the small Driftnet | 5.15, 4.86, 6.23 | 3.80, 3.91, 4.23 | 0.76 |
| the same with `--pack` | | 3.32, 3.63, 3.65 | 0.70 |

On a loaded machine, 200 seeds of `true` took 38.9, 59.9 and 36.4 ms of CPU each before, and 9.0, 14.4 and 9.0 after, which is 0.24.

What is left of `true` is mostly the file system: making and deleting the run's folder, and eight `fsync`s, since a sweep of fewer than
512 seeds isn't stored in batches. We had guessed that the small Driftnet would gain as much. But its fixed cost was only some 25 ms of 200,
and three quarters of a seed is now spent in the guests and the shim, where staying warm changes nothing.

## Process ids

A sweep divided the free ids by the number of hosts, once. Now it counts the scenario's processes, measures each run's real processes
as it does their memory, and looks at the free ids again before it starts another.

## mimalloc

It reads the clock to decide when to give pages back, and that `rdtsc` springs a worker's trap. In a prototype, never giving them back saved
3% of the full Driftnet; we didn't measure it again. Alone, that would keep the buffer of the largest program for the whole run, so
blocks of 8 MiB or more are mapped on their own.

## `--profile` on a busy machine

Making processes was whatever CPU time the samples didn't explain. Beside a busy neighbour many turns fall between two ticks: a small
Driftnet that makes 15 processes was charged 0.43 s of its guests' 1.37 s. Now the start and the end are measured, the samples divide the
rest, and that line shows 0.00 s.
