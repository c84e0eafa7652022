# Calls that look up pages grew a stack

**How it showed.** Below a stack, a shared futex, an atomic one, `vmsplice`, the remote side of `process_vm_readv` and `O_DIRECT` worked where Linux gives `EFAULT`. A write to `/dev/null` grew the stack too.
So did any call beyond `RLIMIT_MEMLOCK`, while `RLIMIT_DATA` wrongly kept a `MAP_GROWSDOWN` mapping from growing.

**Cause.** Every access by the kernel grew a stack. In Linux only a page fault does, and these calls take none.

**Fix.** They use `UserMemory::without_growth`. The room below a locked stack ends at the limit on locked memory, and no stack counts as data.

**Test.** The guest `memory_growing_stack`.

**Cost.** None that was measured.

**Found by:** not recorded.
