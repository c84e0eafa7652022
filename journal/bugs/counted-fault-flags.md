# A counted fault's handler saw spoilt flags

**How it showed.** The flags in the signal's context differed from Linux's.

**Cause.** A block's count spoils the flags if the block sets them all before reading any. It could fault first.

**Fix.** Such a block uses the count that keeps the flags, unless all that comes before the new flags is plain arithmetic on registers.

**Test.** `a_fault_is_the_same_when_it_is_counted` in `processor.rs`.

**Cost.** None that showed in the CPU time of a counted Python loop, whose noise was 20%. Slices end in other places, so counted digests change.

**Found by** the review that began this round of fixes.
