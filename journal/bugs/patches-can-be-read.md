# A limit: a program can read its patches

**How it shows.** A checksum of code in memory fails, and so does running a copy of a patched call site.

**Cause.** On x86 a page that can be run can be read. Only protection keys make a page execute-only, and a run must be the same on machines without them.

**Tried.** We built a Tidelock that changes no byte of any file. Calls trap, and a page that holds an instruction of the table is never executable, but [stepped](unswept-code.md). The script's program then passes. But the dynamic linker, the C library and the runtimes have such pages among their hottest:

| CPU time | with patches | without |
|---|---|---|
| `dd` with a million calls | 0.5 s | 3.1 s |
| a shell that runs `ls` ten times | 0.16 s | 3.4 s |
| `java -version` | 0.6 s | 19 s |
| Node.js parsing its own library | 6.5 s | not finished after 77 s |
| the Java example | 22 s | not finished after 120 s, with its server 3 ms into the run |

Nor are fences counted then, without which [a JVM's spins](../../docs/time.md#spinning) don't end. So it can't be the default, and whoever would choose it is better served by counted execution, which patches nothing either.

**Why there is no warning.** A load from a page that can run raises no event. The file doesn't tell either: `lea code(%rip), %rdi; call f` is a self-test if `f` is `memcmp`, and a callback if it is `atexit`. What a program sees is the same on every machine. [Overwriting patched code](overwritten-call-stays.md) works.

**Script.** `tests/limits/patches-can-be-read`.

**Why it is a stated limit, and no open bug.** It is the same on every machine, the program fails loudly, and counted execution cures it. A failed run whose last lines speak of a self-test or of Valgrind gets that hint.

**Found by:** not recorded.
