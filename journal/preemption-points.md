# A loop that counts, in the JVM

**Problem.** The Java example hung on 7 of 13 seeds. Walking the interpreter's frames in gdb showed
`ForkJoinPool.helpComplete` every time, scanning a queue that another thread had left half changed. It makes no call. Nor
is it a circle: the interpreter counts every turn, for the compiler.

**A wrong guess:** that the other thread had lost its turn at a call that the JVM makes behind the program's back, and
that a better rule for ending turns would do. Over 12 seeds each:

| a turn may end | hung |
|---|---|
| not at clock reads or calls on memory | 7 |
| nor at `futex` | 7 |
| and a spinner keeps its turn for 50 ms | 4 |
| only by blocking, or after those 50 ms | 6 |

So the other thread blocks, inside the JVM, and no rule helps. None of these was kept.

**What works.** The interpreter calls into `libjvm.so` when a counter overflows, and the watchdog's error names that
place. With two such places listed as preemption points, 16 of 16 seeds pass. So do 12 of 12 with `-Xbatch`.

**How a point is made.** It is an `int3` in the file's mappings from the start, and each pass counts as a call. The thread
is stepped over the real instruction *before* it gives way, so that nothing has to remember which threads are waiting at a
point that they have already paid for. A file with a point is mapped without the fast path, because a trampoline runs its
own copy of some instructions, and the count would then depend on whether calls are patched.

**The advice was a matter of luck.** One seed, run four times, was told two different places in `libjvm.so`, and once that
its loop "is in generated code". Stepping through 4 million instructions of that loop showed why: it enters the library at
just two places, at most 407,487 instructions apart, and the watchdog followed it for 262,144. It now follows a loop for at
least 1,048,576, and one that it finds inside a file is first followed out of it. So the tick decides only which of the
loop's entrances is named. Naming always the same one would take the whole million steps, ten seconds or more, every time.

**Counting fences made the points needless for Java.** With the default of one processor, 5 of 6 seeds hung, so this was no
corner. A cure may not depend on when the watchdog looks, which rules out preempting at a tick, and also starting again with
the suggested point: a long computation would get one on a slow machine and not on a fast one. It needs something that is always
counted, and cheap. Both places that the watchdog named are entrances to the JVM, which pass `lock addl $0, (%rsp)`. That is five
bytes, so a jump fits over it with no neighbour moved, and it sets all the flags, so the count may spoil them. `libjvm.so` has
2,998. Now 52 of 52 runs pass, 26 seeds each with one and four processors.

The price: the watchdog must not park a circle that has a fence, or it would race the count. Such a loop is paced like one
of calls. `pause` would be the better sign of waiting, but it is two bytes, and to trap each would slow every adaptive lock.

Preemption points were deleted when [counted execution](counted-execution.md) came, which ends any such loop with no place to name.
