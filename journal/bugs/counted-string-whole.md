# Nothing interrupted a long string instruction

**How it showed.** Counted, no signal and no other thread ever came into a `rep stosb` of 32 MiB, so a torn `memcpy` was never explored.

**Cause.** It was run as one step.

**Fix.** A step runs 65,536 elements, and keeps the rest out of `rcx` until it ends or faults. A slice can end between two such steps.

**Test.** `a_long_string_instruction_can_be_interrupted_when_it_is_counted` in `processor.rs`.

**Cost.** An exit from the cache for each part. Counted digests change.

**Found by:** not recorded.
