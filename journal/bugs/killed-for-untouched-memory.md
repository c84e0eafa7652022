# A process was killed for memory that Linux doesn't charge

**How it showed.** `MADV_POPULATE_READ`, or a mapping after `mlockall` with `MCL_ONFAULT`, was blamed for breaking a container's limit.

**Found by** an independent test of containers.

**Cause.** Both were counted as stores into every page.

**Fix.** A read brings in only shared pages, and a lock on fault brings in none.

**Test.** `memory_that_is_shared_or_given_back_counts_once` in `tests/tests/container_memory.rs`.
