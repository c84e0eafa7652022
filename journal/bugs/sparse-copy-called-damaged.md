# An exact copy of a store was called damaged, if it had holes for its zeros

**How it showed.** A sweep had an input of 512 MiB, all zeros, and its store's folder was copied with `rsync -aS`. `verify` said that the input was missing from the copy, and `fetch --bundle` failed.

**Found by** an independent tester who played the operator.

**Cause.** What packs too well is [padded](../untrusted-input.md), and the padding was zeros. The copy had a hole there, and a large file that is nearly all holes is refused.

**Fix** (`untrusted/src/budget.rs`). The padding's bytes are not zeros. Readers skip them unseen, so the format is the same.

**Test.** `a_copy_with_holes_for_its_zeros_keeps_its_padding` there.

**Cost.** None. What earlier builds wrote still has zeros: copy it without holes, or fill them with `cp --sparse=never`.
