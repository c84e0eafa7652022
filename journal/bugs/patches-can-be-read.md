# Open: a program can read its patches

**How it shows.** A checksum of code in memory fails, and so does running a copy of a patched call site.

**Cause.** On x86 a page that can be run can be read.

**Why it stays.** Only protection keys make a page execute-only, and a run must be the same on machines without them. Leaving a file unpatched lets `rdrand` and its like through. [Overwriting patched code](overwritten-call-stays.md) works now, and counted execution patches nothing.

**Script.** `tests/known_bugs/linux/patches-can-be-read`.
