# A store through `MAP_FAILED` overflowed a sum

**How it showed.** `call_mutator` panicked the kernel in the build that checks for overflow. The release build gave `SIGSEGV`, as it should.

**Cause.** The end of the faulting page was computed before anything had said that the page is the program's.

**Fix.** The last page of the address space holds no generated code.

**Test.** `tests/guests/signal_fault.c`, which shows it in the build of `cargo xtask fuzz`.

**Cost.** Nothing.

**Found by** the fuzzer `call_mutator`.
