# Runs in separate containers pin themselves to the same processors

This is still open.

**How it showed.** Four runs with one worker each, in four network namespaces, shared the lowest processor and took four times as long, while the others were idle. No result changes.

**Cause.** A run claims a processor by an abstract socket, whose name belongs to its network namespace, and its search begins at the first allowed one (`engine/src/cores.rs`).

**Fix.** None yet. A worker that waits long for its processor could move, with its guests, to an idle one. Containers with separate `cpuset`s don't meet the bug.

**Test.** `tests/known_bugs/programs/containers-share-one-processor`.

**Found by:** an independent test with real programs.
