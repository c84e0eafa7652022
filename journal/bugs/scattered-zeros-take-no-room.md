# Zeros that a scattered loop stores take no room

This is still open.

**How it showed.** Within 4 ms of a long loop over 20,000 scattered pages, a program stored zeros into the holes between them. That made 160 MiB on a disk of 120 MiB, and it passed.

**Cause.** Those holes are [spare blocks](zeros-stay-a-hole.md), whose stores are found by their bytes.

**Fix.** None. To see each store, each run of pages needs two real mappings, of which a process has 65,530. Without that, such a loop faults at every store, and ten million stores take minutes.
A store of zeros changes no byte. Whether the real page exists can't tell either, since a load makes it too. To stop whenever the spare blocks might not fit would stop a correct program that uses 117 MiB of a sparse table of 16 GiB.

**Test.** `tests/known_bugs/kernel/scattered-zeros-take-no-room`.

**Found by:** the author of [the fix for other bytes](scattered-stores-pass-disk-size.md).
