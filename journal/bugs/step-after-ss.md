# A load of `ss` hid the next instruction from a step

**How it showed.** In a [stepped page](unswept-code.md), a `rdrand` just after `mov ss` reached the real processor.

**Cause.** The processor holds back the trap of a single step for one more instruction after that load, and the kernel looked only at the first.

**Fix.** It looks at the next one too. If that needs a trap, the run stops with `UnsupportedInstruction`, since no compiler loads `ss`.

**Test.** `a_load_of_ss_hides_no_instruction_from_a_step` in `processor.rs`.

**Cost.** One more decoding for each step.
