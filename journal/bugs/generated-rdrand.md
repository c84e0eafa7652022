# `rdrand` in generated code reached the real processor

**How it showed.** One seed gave a new digest in each run.

**Cause.** Only ELF files were patched.

**Fix.** Generated code is really not executable until a thread enters it. The page is then swept against the patcher's table (`translate/src/revealing.rs`), and if it is also writable it is read-only until the next store (`kernel/src/memory/generated.rs`). An instruction that stores into its own page is run as a single step. The fault gives a true entry point, so what direct branches reach from there is certainly code. [Later entries](unswept-code.md) were dealt with afterwards. Shared memory can't take a trap, so there they stop the run by name.

**Test.** `random_numbers_in_generated_code_come_from_the_seed` in `processor.rs`.

**Cost.** A fault and a scan for each page that is entered after a change. A Java program and a Node.js program that compile for a second took the same CPU time as before, within the noise of 10%.

**Not done.** Planting a trap wherever the bytes match. The JVM keeps pointers beside its code, and `0x7fffc70f0000` holds the bytes of `rdseed`. Only a translator sees every instruction that runs.

**Since then.** Generated code is [translated](disguised-instruction.md), and no longer swept or stepped.

**Found by** the review that began this round of fixes.
