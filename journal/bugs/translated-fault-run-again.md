# Generated code that had faulted was run again on the processor

**How it showed.** In [generated code](disguised-instruction.md), `call *-8(%rsp)` to an address that isn't canonical raised no signal. On an AMD processor, a branch with the prefix `66` was taken as AMD takes it if it had such a target, or was cut off by the end of the code.

**Cause.** The shim stepped the real instruction to get the fault. By then the translation of the call had pushed its return address over the target.

**Fix.** The shim raises these faults itself, as it does in a counted process.

**Test.** `a_fault_that_the_translator_has_found_is_not_left_to_the_processor` in `processor.rs`.

**Cost.** None.

**Found by:** not recorded.
