# `fnstenv` and segment loads in generated code ran natively

**How it showed.** Generated code stored the real processor's pointers, which [an interrupt may clear](x87-pointers-vanish.md), and loaded a selector that an interrupt would reset. In shared memory `rsqrtps` and `fxsave` ran natively too.

**Cause.** The sweep followed the code past calls, where a compiler's tables look like these instructions, so it left them alone. Shared memory can't take a trap.

**Fix.** The sweep stops at a call, and [steps what it can't prove](unswept-code.md), so these need no exception. In shared memory they are emulated as they are stepped. After 4,096 steps in their page the run stops by name, and points to counted execution.

**Test.** `generated_code_finds_no_real_state_in_the_x87_unit` and `a_load_that_would_change_a_segment_register_is_stopped_by_name` in `processor.rs`.

**Cost.** Hot code in shared memory that holds such an instruction, other than `cpuid` and `rdtsc`, now needs counted execution.

**Since then.** Generated code is [translated](disguised-instruction.md), and no longer swept or stepped. Shared memory no longer needs counted execution.

**Found by:** not recorded.
