# Open: a disguised instruction in generated code

**How it shows.** One seed gives a new digest in each run if generated code jumps into the middle of an instruction and finds a `rdrand` there, after its page has run 4,096 instructions. [limits.md](../../docs/limits.md#inputs-and-the-processor) lists the other disguises. No compiler that we have tried makes them.

**Cause.** A trap in those bytes would change the operand that they also are, so only [stepping](unswept-code.md) finds out whether they run.

**Tried.** [Trapping wherever the bytes match](generated-rdrand.md) corrupts the JVM's pointers. Stepping every page where they match would take in 1,733 of a JVM's 2,306. We built stepping with no limit, for only the 76 or so that are in doubt: the Java example, which takes 22 s of CPU time, had not finished after 120 s. Every `rdrand` can't be stepped without a limit either, since a branch 14,577 bytes back holds one, and that JVM had two such. Counted execution misses nothing.

**Not yet built.** Pages in doubt could run from the translator's cache, at one fault for each entry. But the watchdog can't park a spin there, the translator guards pages in its own way, and the bytes inside other instructions, in three of a JVM's pages in four, would still be missed. Or a run that has dropped a doubt about `rdrand` could be run twice, which would find a second digest without preventing it.

**Script.** `tests/known_bugs/digests/disguised-instruction`.
