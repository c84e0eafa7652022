# liburing's tests, and thousands of reads on one pipe

**How it showed.** Four of liburing 2.3's tests failed (K25), and 4,096 reads on one pipe took over 40 s (K80).

**What was found.** Of its 145 tests 137 pass, and 3 skip themselves. `register-restrictions`, `single-issuer` and `io_uring_register` stop by
name. `rsrc_tags` fails at the same line on Linux 7.3. `eventfd-disable` gets a notification too many, which io_uring_register(2) allows.

The reads all ended, with Linux's results, but [slowly](ring-reads-quadratic.md).

Of 282 of GLib 2.74's installed tests, ten didn't end within 20 s. `rec-mutex` and `sequence` are slow on Linux too, and pass given time.
`threadtests` and `signals-refcount1` pass with `execution: counted`. Like the latter, the other six `*-refcount*` tests compute for a fixed time
([spins](../../docs/time.md#spinning)); they were not run counted. The other outside tests that once ran out of time were never named.

**Fix.** None was needed for a right answer. [Limits](../../docs/limits.md#memory) states how an eventfd counts.

[CI now runs liburing's tests](outside-tests-in-ci.md).

**Found by** the review that began this round of fixes (K25, K80).
