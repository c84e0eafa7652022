# Stepped code lost its own trap flag, and could see ours

**How it showed.** In a [page that is stepped](unswept-code.md), a program that set the trap flag got no `SIGTRAP`. And `mov ss; pushf`, by which packers look for a debugger, found the flag set.

**Cause.** The shim cleared the flag after every step. A load of `ss` puts the trap off by one instruction, and the shim had looked only at the first.

**Fix.** It keeps the flag that `popf` or `iret` has loaded, and hands the next trap on. It looks past a load of `ss`.

**Test.** `a_trap_flag_that_generated_code_sets_is_its_own` and `generated_code_cannot_tell_that_it_is_translated` in `processor.rs`.

**Cost.** One more instruction is decoded for each step.

**Since then.** Generated code is [translated](disguised-instruction.md), and no longer swept or stepped.

**Found by:** not recorded.
