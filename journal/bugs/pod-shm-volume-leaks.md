# A volume at /dev/shm showed in every container

**How it showed.** A container saw the files and the size of a volume that only another of its pod mounted at `/dev/shm`.

**Found by** an independent test of imported volumes.

**Cause.** The volume's home was in the host's `/dev`, which all containers have whole.

**Fix.** Unless all mount it there, its home is in `/.volumes`.

**Test.** `pods.rs`: `a_volume_at_dev_shm_is_only_for_those_that_mount_it`.

**Cost.** None.
