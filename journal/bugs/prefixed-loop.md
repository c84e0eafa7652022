# A `loop` with a prefix showed the address of the code cache

**How it showed.** On an AMD processor, `66 e2` in [generated](disguised-instruction.md) or counted code crashed at an address that was new in each run, so one seed had many digests. `repne loope` branched otherwise than on Intel's. Random instructions found the first.

**Cause.** The translator copied `loop` and `jrcxz` with their prefixes. AMD's processors cut the target, which lies in the cache, to 16 bits, and take the condition from a repeat prefix.

**Fix.** Only the address size is copied, which gives Intel's meaning on every machine. Code from a file leaves the cache for a `loope` or `loopne` with a repeat prefix, as it does for [other such branches](file-code-unlike-in-cache.md).

**Test.** `a_translated_loop_heeds_no_prefix_but_that_of_the_address_size` and `code_from_a_file_does_the_same_when_generated_code_calls_it` in `processor.rs`.

**Cost.** None.

**Found by:** not recorded.
