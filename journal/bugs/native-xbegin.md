# `xbegin` ran on the real processor

**How it showed.** Real interrupts aborted transactions, so one seed gave many digests.

**Cause.** The patcher looked only at instructions that begin with `0F`.

**Fix.** TSX, `tpause`, `umonitor`, `umwait`, `monitorx` and `mwaitx` are in the table, and give SIGILL, as the model's processor would.

**Test.** `system_tables_and_instructions_beyond_the_model_have_one_answer` in `processor.rs`. We had no processor with TSX, so it also checks that the trap is in place.

**Cost.** A program that uses them without asking `cpuid` now dies on every machine.

**Found by** the review that began this round of fixes.
