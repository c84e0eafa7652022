# `rsqrtps` and `rcpps` gave the vendor's own results

**How it showed.** A program built with `-Ofast` printed other numbers on Intel than on AMD.

**Cause.** The instructions were in no table.

**Fix.** They trap, in their SSE and VEX forms, and the kernel gives the exact result rounded down, by integer arithmetic (`cpu/approximate.rs`). They take no virtual time. `smsw`, `sldt`, `str`, `lar`, `verr`, `verw` and `rdpmc` have one answer now too.

**Test.** `approximate_reciprocals_are_the_same_for_every_vendor` and the test after it, in `processor.rs`.

**Cost.** A loop of little else is a thousand times slower. Digests of such programs change.
