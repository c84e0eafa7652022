# `rsqrtps` and `rcpps` gave the vendor's own results

**How it showed.** A program built with `-Ofast` printed other numbers on Intel than on AMD.

**Cause.** The instructions were in no table.

**Fix.** They trap, in their SSE and VEX forms, and the kernel gives the exact result rounded down, by integer arithmetic (`cpu/approximate.rs`). The x87 unit's eight transcendentals, which `logl` and `expl` use, are worked out to over 100 bits and rounded (`cpu/x87.rs`). None takes virtual time. `smsw`, `sldt`, `str`, `lar`, `verr`, `verw` and `rdpmc` have one answer now too.

A comparison with `objdump` on all of `/usr` then showed that the patcher missed some in `libmvec`, after a `lea` that points outside the file. That is no longer a sign of data.

**Test.** `approximate_reciprocals_are_the_same_for_every_vendor` and the two tests after it, in `processor.rs`.

**Cost.** Each takes a signal, some 3 µs. A loop of little else is a thousand times slower. Digests of such programs change.

**Found by** the review that began this round of fixes.
