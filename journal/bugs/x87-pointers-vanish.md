# `fegetenv` showed when the real processor was interrupted

**How it showed.** A program that printed what `fnstenv` had stored gave a new digest in each run, and another under `--pack`. The C library uses it in `fegetenv`, `feclearexcept` and `swapcontext`, so the bytes also lay about on ordinary stacks.

**Cause.** AMD's processors forget the addresses of the last x87 instruction and its operand when Linux switches tasks. Native code ran the instruction as it was, and the translator cleared only the first address.

**Fix.** `fnstenv` and `fnsave` are in the table, and the kernel stores zeros for both (`cpu/x87.rs`). The translator's special case is gone.

**Test.** `the_x87_unit_stores_no_pointer_to_its_last_instruction` in `processor.rs`.

**Cost.** Each takes a signal, some 3 µs, and so does `swapcontext`. Digests of programs that use them change.

**Found by:** not recorded.
