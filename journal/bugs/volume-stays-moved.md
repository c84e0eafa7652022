# After a reboot, a volume was not at its place

**How it showed.** A guest renamed a directory above a volume. After a power cut the volume's path led nowhere, so its synced files seemed lost.

**Cause.** Only the mounts that lay on a tmpfs were mounted again.

**Fix.** Each boot mounts all of them at the plan's paths. A directory that it makes on the disk gets a new inode number, since the renamed one has the old.

**Test.** `each_boot_mounts_a_volume_at_its_own_place` in `compose.rs`.

**Cost.** Nothing.

**Found by:** not recorded.
