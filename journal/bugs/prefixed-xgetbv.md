# An invalid form of `xgetbv` was carried out

**How it showed.** `66 0f 01 d0` worked, or raised `SIGSEGV` if `ecx` wasn't 0. Linux raises `SIGILL`. So it was with the prefixes `f2` and `f3`, and in code from a file as in generated code.

**Cause.** The kernel, which emulates `xgetbv` when it faults, ignored the prefix.

**Fix.** Those forms are invalid.

**Test.** `xgetbv_with_a_prefix_is_invalid` in `processor.rs`.

**Cost.** None.

**Found by:** not recorded.
