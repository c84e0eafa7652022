# An instruction that the patcher had missed was emulated only in the cache

**How it showed.** A hidden `rsqrtss` in the last 14 bytes of a file's code, just before a page of [generated code](disguised-instruction.md), gave the processor's result when it was called directly, and the model's
when generated code called it. The watchdog takes a thread out of the cache at any moment, so real time could decide which.

**Cause.** The shim took every instruction for 15 bytes long when it asked whether one lay in generated code.

**Fix.** Before it has one emulated, it decodes the length. One that lies wholly in the file's code goes to the processor, as it does anywhere else in the file.

**Test.** `a_missed_instruction_just_before_generated_code_does_the_same_in_the_cache` in `processor.rs`.

**Cost.** One more look-up of a mapping for each emulated instruction in generated code.

**Found by:** not recorded.
