# A `read` below a stack stopped the run

**How it showed.** The test of extreme arguments ended with `StackNotGrown`, at a `read` into the room below a `MAP_GROWSDOWN` mapping.

**Cause.** Linux grows the stack there. We had answered `EFAULT`, and then stopped by name.

**Fix.** At first stacks grew to a call's buffers before it was made. Now they grow [at the access itself](stack-grows-ahead.md), for any pointer. Making the call again after the fault
would not do, since it may have taken data by then.

**Test.** The guest `memory_growing_stack`, and `extreme_arguments_and_damaged_programs_break_nothing` in `memory.rs`, which is unchanged.

**Cost.** One test of a flag in each call.

**Found by:** not recorded.
