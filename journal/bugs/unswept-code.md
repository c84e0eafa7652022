# Open: generated code that the sweep misses

**How it shows.** One seed gives a new digest in each run if generated code has a `rdrand` that no direct branch reaches from where its page was entered, in an unusual setting. `rsqrtps` and the rest of the table are missed in the same way. No JIT compiler that we have tried emits them, and the model says that it has no `rdrand`.

**Cause.** The processor tells us of a page's first entry, and of no other.

**Tried.** [Trapping wherever the bytes match](generated-rdrand.md) corrupts the JVM's pointers. One more design was worked out and not built: single-stepping every page with doubtful bytes makes a hot page with such a pointer a thousand times slower. Counted execution misses nothing. Code that is rewritten in shared memory [is swept again now](rewritten-shared-code.md).

**Script.** `tests/known_bugs/digests/unswept-entry`.
