# A volume below `/run` or a tmpfs lost its synced files at a power cut

A bind or a Compose volume took the file system of the directory above it. So with `tmpfs: /tmp` and a volume at `/tmp/data`, `fsync` succeeded, a
power cut emptied the volume, and a correct program was blamed.

Binds, volumes and tmpfs are now entries of a mount table (`filesystem/mounts.rs`). Binds and volumes are on the disk wherever they lie. The table keeps
their roots across a power cut, and each boot mounts them again on the fresh tmpfs.

Test: `volumes_and_binds_are_on_the_disk_wherever_they_lie`, in `compose.rs`.

Cost: scenarios have a new `type: volume`, which `import` writes in place of `type: directory`. A scenario that was imported earlier must be imported again.

**Found by** the review that began this round of fixes.
