# A program that stepped over a load of `ss` had another digest under `coverage`

**How it showed.** It set the trap flag and loaded `ss`, which puts the trap off by one instruction. The run passed, and `coverage` failed.

**Cause.** `coverage` treats the program as generated code. There a step of such a load stopped the run, since the instruction after it would run unseen.

**Fix.** The shim looks at that instruction too, and allows the step unless it must be emulated, or is another such load.

**Test.** `a_program_that_steps_itself_does_the_same_under_a_debugger_and_for_coverage` in `processor.rs`. `a_trap_flag_is_not_lost_on_the_way_into_the_kernel` shows that no `rdtsc` gets through.

**Cost.** None. A jump into the middle of an instruction can still give `coverage` another digest, as part of the limit short-instruction-in-operand.

**Found by:** the author of `coverage`, who replayed the other tests with it.
