# Open: a stack grows 1 MiB further than on Linux

**How it shows.** After a touch of the second page below a `MAP_GROWSDOWN` mapping, `mincore` finds 258 new pages, where Linux has two. So it does after a `read` there. `b49ecbf` does the same after a touch.

**Cause.** `stack_growth` adds 256 pages on purpose, so that [a call finds a buffer](stack-not-grown.md) that the program hasn't touched yet.

**Tried.** Nothing yet. Without those pages, more calls would stop with `StackNotGrown`.

**Script.** `tests/known_bugs/linux/stack-grows-ahead`.
