# A program's trap flag stepped the way to a trampoline

**How it showed.** `popf; syscall` in a file, with the trap flag set, raised `SIGTRAP` at an address in the trampolines. Under a debugger, which uses none, the run stopped by name. With a `mov` in between, the trap came before the `mov` and not after it.

**Cause.** The one instruction that the flag lets run was ours: the jump to the trampoline, or the first on the way to the shim.

**Fix.** Neither a `popf` nor the instruction that it steps is moved to a trampoline.

**Test.** `a_trap_flag_steps_no_jump_to_a_trampoline` and `a_trap_flag_is_not_lost_on_the_way_into_the_kernel` in `processor.rs`.

**Cost.** A call just after a `popf` traps.
