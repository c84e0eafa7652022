# A new program's stack was larger than a small limit

**How it showed.** After `ulimit -s 64` a program could use 128 KiB of stack, where Linux kills it.

**Cause.** 128 KiB were mapped below the arguments, whatever the limit.

**Fix.** No more than the limit is mapped, unless the arguments need it.

**Test.** `limits` in the guest `memory_growing_stack`.

**Cost.** None.

**Found by:** not recorded.
