# A cork stalled a buffer that is smaller than a segment

**How it showed.** With `TCP_CORK` and an `SO_SNDBUF` of 8 KiB on loopback, 512 KiB took 6.4 s.

**Cause.** The segment could never fill, so each bufferful waited for the cork's 200 ms.

**Fix.** A corked writer that finds the buffer full pushes what it has.

**Test.** The second of `tests/tests/whole_writes.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the simulated kernel.
