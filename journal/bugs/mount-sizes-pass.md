# A mount's size and a limit on processes were left out

**How it showed.** A service wrote 8 MiB to a tmpfs of 1 MiB, and the run passed.

**Found by:** the author of [the other guards](../container-guards.md), by going through the importer's omissions.

**Cause.** Room is counted for a whole host, and tasks were not counted for a container.

**Fix.** A tmpfs's `size`, `shm_size` and an `emptyDir`'s `sizeLimit` stop the run with `MountFull` at the write that passes them. `pids_limit` is exact.

**Test.** `containers.rs`: `a_mount_holds_no_more_than_its_size` and `a_container_has_no_more_processes_than_its_limit`.

**Cost.** Not measured.
