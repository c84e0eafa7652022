# Open: a store through a mapping is dated by the next look at its file

**How it shows.** A program stores into a shared mapping, sleeps and calls `stat`. Linux gives the time of the store, and we give that of the `stat`. A store that changes no byte
moves no time, and gives a hole no block. [The script](../../tests/known_bugs/linux/store-dated-late/run.sh) shows both.

**Cause.** Loads and stores make no call, so stores are [found by comparing bytes](mapped-write-mtime.md).

**Tried.** Linux keeps each clean page read-only. We built that on the watch for lost pages (`memory/watch.rs`), without the step that makes pages clean again. It dated the first store rightly. But each run of protected pages is a real mapping,
and a process may have only 65,530 on most machines. A program that stores into every other page of 256 MiB, which passes now, stopped at the watch's limit of 16,384 runs. With the watch on, `getppid` took 750 ns for 130.

**Not built.** To give up the watch on a file that reaches the limit would make small files exact, and leave the bug to large ones.

**Fixed meanwhile.** [A sync moves the time only after a store](sync-moves-mtime.md).
