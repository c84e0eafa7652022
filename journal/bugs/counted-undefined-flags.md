# A counted program saw the real processor's undefined flags

**How it showed.** After `imul`, `div`, `bsf` or a shift, `pushf`, a condition or a signal's context showed flags that differ between Intel and AMD.

**Cause.** The translator copied those instructions as they were.

**Fix.** It clears such flags after the instruction, unless the block overwrites them before it can read them, branch or fault (`translate/src/undefined.rs`). The adjust flag after `and`, `or`, `xor` and `test` is left alone, since both makes are known to clear it. Both also leave the result of `bsf` of zero as it was. We had only AMD's to try.

**Test.** `undefined_flags_are_clear_when_a_program_is_counted` in `processor.rs`. The translator's random programs now clear undefined flags themselves, by the manual's rule for each count of a shift, and all others are still compared with the processor's. [Undefined results](counted-undefined-results.md) came later.

**Cost.** Seven more instructions at each such place. `sha256sum` and `gzip` took 2% and 3% more CPU time, within the noise. The count is the same, and so were their digests.

**Found by:** not recorded.
