# A fault in a fence was reported in the trampolines

**How it showed.** A fence, or a dynamic linker's `xsave` or `xrstor`, met a bad page of the stack. The handler found an address that was not the program's, and for the last two another mask in `eax`.

**Cause.** [Only trampolines that lead to the shim](fault-in-trampoline.md) were traced back to their originals.

**Fix.** These are too, by the jump with which they end.

**Test.** The guest `memory_fault_in_detour`.

**Cost.** A fence that is tried again after a fault counts twice. The handler sees the arithmetic flags as the count has left them, which the fence is about to overwrite.

**Found by:** not recorded.
