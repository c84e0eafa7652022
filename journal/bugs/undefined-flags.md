# A limit: in native code, undefined flags are the vendor's

**How it shows.** After `imul`, `bsf` or `div`, some flags differ between Intel and AMD. A program that isn't counted and looks at them, or prints a signal's context, can have another digest on the other make.

**Cause.** Those instructions run on the real processor. [Counted execution clears the flags](counted-undefined-flags.md).

**Tried.** We wrote the search for an instruction that reads a flag which its own straight line of code has left undefined. In the C library, the JVM, Python, PostgreSQL, Redis and nginx, 6.2 million instructions, it finds none, and no `pushf` or `lahf` at all. So a trap on such readers would catch our script and no program. The flags get out elsewhere: 11,799 times they are still undefined at a branch or a call, from where they can reach `r11` or a signal's frame. To clear them there, each of the instructions that make them must trap: 74,000, one in 83, with every multiplication in a hash among them. Most are too short for a jump.

We then built that trap, as a library that is preloaded on plain Linux, which gives the least that it could cost. Each instruction whose undefined flags outlive its straight line runs from a copy, which clears them. It gets there by a jump if it has five bytes (one in 15), and otherwise by `int3`. The script's program then sees none of those flags, and the others print what they did. But it can't be borne:

| Program, with its C library | Sites | Traps taken | CPU time | With traps |
|---|---|---|---|---|
| `gzip` of 3 MB | 2,107 | 8.4 million | 0.25 s | 23 s |
| Python: JSON, a regular expression and a sort of 50,000 items | 4,350 | 9.1 million | 0.20 s | 26 s |

To do it with no traps, the code around each site must move too. So we also built a Tidelock that runs all code as it runs [generated code](disguised-instruction.md), from the translator's cache with no charge for work, and clears the flags there. The script then passes. In single runs on a busy machine:

| | native | all translated |
|---|---|---|
| `gzip` of 6 MB | 0.42 s of CPU time | 0.68 s |
| Python | 1.35 s | 2.10 s |
| `dd` with a million calls | 0.38 s | 0.89 s |
| a shell that runs `ls` 100 times | 0.26 s | 1.12 s |
| a Driftnet of 130 processes | 4.1 s | 6.3 s |
| its memory, for each process | 474 KiB | 1,610 KiB |

We did not keep it. No program would run natively any more, and at that rate the full Driftnet would need 6 GiB, where [the target](../../docs/performance.md) is 4. And as built it has a worse bug: the watchdog steps the real instructions, at moments that real time decides, so a loop that reads such a flag had two digests in three runs on one machine. Clearing the flags after each step should mend that, but not the rest. Whoever needs these flags hidden can have the same translation from counted execution.

**Why the kernel can't hide them.** Take `cmp; jmp L` and `imul; jmp L`, with operands that leave the same registers, and a fault at `L`. The kernel sees the same state. The first program needs its sign flag back, and may read it in its handler. The second must not be shown it.

**Script.** `tests/limits/undefined-flags`.

**Why it is a stated limit, and no open bug.** No compiled code reads these flags, and the one cure is what counted execution does. So it is a term of the first promise.

**Found by:** not recorded.
