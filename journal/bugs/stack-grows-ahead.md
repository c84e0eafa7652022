# A stack grew 1 MiB further than on Linux

**How it showed.** After a touch of the second page below a `MAP_GROWSDOWN` mapping, `mincore` found 258 new pages, where Linux has two. A pointer further down
that was not a buffer stopped the run with `StackNotGrown`. A stack didn't grow up to an inaccessible guard, and a lowered `RLIMIT_STACK` didn't bind the running program.

**Cause.** A handler can't change the list of mappings while it reads memory, so stacks were grown ahead. The main stack is mapped whole.

**Fix.** The room below each stack is lent to `UserMemory` for an attempt, and for a signal's frame. An access that fails there maps the pages and is made again, and the
list catches up afterwards (`memory/growth.rs`). So a stack grows to the very page, for any pointer, and the named stop is gone. [Later](stack-mapped-whole.md) the main stack came to grow in this way from its start.

**Test.** The guest `memory_growing_stack`, and `a_stack_grows_to_any_pointer_of_a_call`, which replaces the check for the stop.

**Cost.** Beyond its first 8 MiB a stack takes one fault for each page, as on Linux, and not one for 256. On a host with such a stack, or with a changed limit, each call looks up the room.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
