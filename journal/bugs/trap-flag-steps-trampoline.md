# A program's trap flag stepped the way to a trampoline

**How it showed.** `popf; syscall` in a file, with the trap flag set, raised `SIGTRAP` at an address in the trampolines. Under a debugger, which uses none, the run stopped by name. With a `mov` in between, the trap came before the `mov` and not after it.

**Cause.** The one instruction that the flag lets run was ours: the jump to the trampoline, or the first on the way to the shim.

**Fix.** Neither a `popf` nor the instruction that it steps is moved to a trampoline. An `iretq` can set the flag for any instruction, so if a step has run only our jump, the shim lets it run the copy too, and gives the trap the address in the file.

**Test.** `a_trap_flag_steps_no_jump_to_a_trampoline`, `a_trap_flag_that_would_stop_inside_such_a_jump_is_named` and `a_trap_flag_is_not_lost_on_the_way_into_the_kernel` in `processor.rs`.

**Cost.** A call just after a `popf` traps. In a tiny function whose jump covers several instructions, no thread could go on after a step of the first, so the run stops with `UnsupportedInstruction`. [So does a debugger's replay](step-into-patch.md).

**Found by:** not recorded.
