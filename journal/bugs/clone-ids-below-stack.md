# `clone` stored no id below what a stack had grown to

**How it showed.** With `CLONE_PARENT_SETTID` or `CLONE_CHILD_SETTID` pointing below a growing stack, the call worked but the word stayed 0.

**Cause.** Both words are written after the real fork, outside the call's handler, where [no stack grew](stack-grows-ahead.md).

**Fix.** They are written as a handler would write them.

**Test.** `ids_of_a_child` in `tests/guests/memory_growing_stack.c`.

**Cost.** Nothing.

**Found by:** not recorded.
