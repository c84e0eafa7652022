# `debug` stopped twice at an instruction that made the stack grow

**How it showed.** Once [the main stack grew](stack-mapped-whole.md), one pass over such an instruction hit its breakpoint twice, `stepi` stayed where it was, and a large local variable couldn't be printed before its first store.

**Cause.** A thread's return from the kernel counted as a step, though after this fault it has not run the instruction. And the debugger read only what was mapped.

**Fix.** That halt has a cause of its own, which is passed over in both directions. The room below a stack reads as zeros, and looking doesn't make it grow.

**Test.** `a_stack_grows_unseen` in `debug.rs`, counted too.

**Cost.** A reverse step that ends just after a call replays once more.

**Found by:** not recorded.
