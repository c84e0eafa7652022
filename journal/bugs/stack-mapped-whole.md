# A lowered limit on the stack took back pages that had been touched

**How it showed.** A program stored zeros deep in its stack, lowered `RLIMIT_STACK`, and touched them again. Linux keeps such pages. Here it got `SIGSEGV`.
The stack also counted as 8 MiB in `/proc` and against `RLIMIT_AS`.

**Cause.** The main stack was mapped whole, and a lowered limit guessed from the bytes which pages had been touched.

**Fix.** It starts with 128 KiB below the arguments and grows, as on Linux, so a limit has nothing to take back. The room below each stack is kept until a mapping or a limit changes:
looking it up at each call made `getppid` take 480 ns for 135.

**Test.** `limits` in the guest `memory_growing_stack`. A program that makes a call, a signal, a fence, `cpuid` or `rdtsc` at every 16th byte of new stack had one digest with and without patches, and packed.

**Cost.** About 70 ns for each call, and a fault for each new page of stack. Digests change where a program looks at its stack's size.

**Found by:** not recorded.
