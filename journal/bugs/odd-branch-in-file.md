# A branch with an odd prefix in a file differed between vendors

**How it showed.** `66 eb 00` in a file cut the address to 16 bits on AMD's processors and crashed, while Intel's, and our translator, ignore the prefix. So did other branches, and `loope` with `repne` took another condition.

**Cause.** The patcher looked only for instructions that the kernel emulates.

**Fix.** It looks for these too, and a page that has one, in code or among data, [runs from the translator's cache](missed-instruction-in-file.md). One [inside another instruction](short-instruction-in-operand.md) is still missed.

**Test.** `a_branch_with_an_odd_prefix_in_a_file_is_the_same_for_every_vendor` in `processor.rs`.

**Cost.** A program that was written for AMD's reading of these gets Intel's.

**Found by:** not recorded.
