# The main stack ended at 1 GiB, whatever its limit

**How it showed.** With `ulimit -s unlimited`, or a limit of several GiB, deep recursion got `SIGSEGV` that Linux would have allowed. With a limit above 128 MiB, the stack also ended 1 MiB early.

**Cause.** A cap against runaway recursion, and room for the stack that left out the gap below it.

**Fix.** The limit alone decides. A stack that outgrows the host's 16 GiB stops the run with `OutOfMemory`, as other memory does.

**Test.** The guest `memory_large_stack`, and `a_stack_that_outgrows_the_host_ends_in_a_named_error` in `memory.rs`.

**Cost.** Runaway recursion with no limit can take 16 GiB of real memory, unless `memory_budget` is lower. A program that starts with a limit of 128 MiB or more has its libraries at other addresses, and with about 4 GiB or more its host can't be packed.

**Found by:** not recorded.
