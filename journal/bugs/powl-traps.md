# Every call of glibc's `powl` took a signal

**How it showed.** 20,000 calls took 20,000 traps, at some microseconds each. The results were right.

**Cause.** The jump to a trampoline needs an instruction of five bytes. The nearest one is 19 before that function's `f2xm1`, and the patcher looked back only 16.

**Fix.** For the instructions that are computed by emulation, it looks back 32.

**Test.** `the_c_librarys_computations_need_no_signal` in `processor.rs`.

**Cost.** A few more trampolines.

**Found by:** the author of that test.
