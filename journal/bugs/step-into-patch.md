# A debugger's replay didn't stop at a step into a patch

**How it showed.** An `iretq` set the trap flag and landed in a tiny function with a `syscall`. The run stopped with `UnsupportedInstruction: a single step into a patch`.
But the replay of `debug` went on there, said that it had left the stored run, and ended.

**Cause.** The jump to that function's trampoline covers several instructions. The step ends after the first, inside the jump, where [no thread can go on](trap-flag-steps-trampoline.md).
The shim looked for that jump in memory, and a debugger's replay has none.

**Fix.** It looks in the copy of the code that runs have, which a debugger's replay is given too.

**Test.** `a_program_that_steps_itself_does_the_same_under_a_debugger_and_for_coverage` in `processor.rs`.

**Cost.** Five small reads for each trap of a program's own trap flag.

**Found by:** not recorded.
