# Forks and untouched memory broke a container's limit

**How it showed.** A server whose workers shared its memory stopped with `MemoryLimit`, as did one that reserved a large heap.

**Found by:** an independent test of import.

**Cause.** The guard added up each process's allocations.

**Fix.** It counts first stores, and what forks share counts once. [The design entry](../container-guards.md) has the options.

**Test.** `container_memory.rs`: `memory_that_is_shared_or_given_back_counts_once`, with `every_way_to_fill_memory_counts` for the other side. The hog of `containers.rs` never touched its buffer, so Linux would not have killed it; it now fills it.

**Cost.** Only in containers with a limit. On a busy machine, a loop of forks took a fifth more processor time, and one of tiny reads and writes a third more.
