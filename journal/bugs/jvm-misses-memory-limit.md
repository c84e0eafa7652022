# A JVM didn't see its container's limit

**How it showed.** It sized its heap for the host's 16 GiB, and the run stopped with `MemoryLimit`.

**Found by:** an independent test of import.

**Cause.** `memory.max` always read `max`.

**Fix.** The control group shows the limit of the reader's container, and what that has written. So does a process's resident size, which servers compare with the limit.

**Test.** `container_memory.rs`: `a_jvm_sizes_itself_by_the_limit` and `the_control_group_shows_the_limit_and_what_is_written`.

**Cost.** None.
