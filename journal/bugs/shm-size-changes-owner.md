# `shm_size` gave `/dev/shm` to the service's user

**How it showed.** With `shm_size`, the folder was no longer root's.

**Found by:** an independent test of import.

**Cause.** Its tmpfs named no owner.

**Fix.** It belongs to root, with the mode 1777.

**Test.** `containers.rs`: `shared_memory_with_a_size_is_still_roots_and_open_to_all`.

**Cost.** None.
