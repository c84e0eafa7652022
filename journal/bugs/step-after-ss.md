# A load of `ss` hid the next instruction from a step

**How it showed.** In a [stepped page](unswept-code.md), a `rdrand` just after `mov ss` reached the real processor.

**Cause.** The processor holds back the trap of a single step for one more instruction after that load, and the kernel looked only at the first.

**Fix.** It looks at the next one too. If that needs a trap, the run stops with `UnsupportedInstruction`, since no compiler loads `ss`.

**Test.** `no_disguise_gets_an_instruction_of_generated_code_to_the_real_processor` in `processor.rs`.

**Cost.** One more decoding for each step.

**Since then.** Generated code is [translated](disguised-instruction.md), and no longer swept or stepped. The run no longer stops.

**Found by:** not recorded.
