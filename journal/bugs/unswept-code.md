# Open: generated code that the sweep misses

**How it shows.** One seed gives a new digest in each run if generated code has a `rdrand` that no direct branch reaches from where its page was entered, in an unusual setting. So it does if the instruction is written into shared memory after its page has run. `rsqrtps` and the rest of the table are missed in the same ways. No JIT compiler that we have tried emits them, and the model says that it has no `rdrand`.

**Cause.** The processor tells us of a page's first entry, and of no other. A shared page can be written through any mapping in any process, or by a call.

**Tried.** [Trapping wherever the bytes match](generated-rdrand.md) corrupts the JVM's pointers. Two more designs were worked out and not built. Single-stepping every page with doubtful bytes makes a hot page with such a pointer a thousand times slower. Guarding every writable view of a shared page, and sweeping again after each call, costs a runtime that maps its code twice a fault for each page and call, and could only stop the run, since a trap would change the file. Counted execution misses nothing.

**Scripts.** `tests/known_bugs/digests/unswept-entry` and `rewritten-shared-code`.
