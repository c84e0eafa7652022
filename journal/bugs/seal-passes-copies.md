# The seal of a disk held for two kinds of copy

**How it showed.** In review of [the seal](torn-backup-counts.md), and then in unit tests. A copy that may be torn counted with no scrub

- if it was written into the OSD's file within 30 ms of the seal's last renewal, as a reflink can be, or at a time that a clock which was set back made look so;
- or if it was an image of the whole file system, and was put back with no reboot.

**Cause.** Any write in those 30 ms was taken for the OSD's. And an image has the same inode and change time, and brings its own seal.

**Fix** (`store/seal.rs`). The seal holds the disk's [stamp](snapshot-beneath-stalled-node.md), which a backup takes back, and later writes pass only if the stamp has advanced too.
It also names the mounting of the file system: by the inode of its folder in sysfs for ext4, XFS and F2FS, and else by the mount's unique id.
A seal outside the folder was not enough: an image whose copying ends after the node's death has the last change time, and may still be torn.

**Tests.** `a_restore_breaks_the_seal_however_soon_it_comes` and `a_file_system_that_is_mounted_anew_breaks_the_seal` in `store/disk.rs`. The second needs root and a loop device.

**Cost.** A scrub after each new mount. On other file systems, such as Btrfs and ZFS, there is one after each start before Linux 6.8, or if each start has its own mount namespace. So there often is
without seccomp, where the stamp doesn't follow the writes. Six kills under writes led to none.

**Found by** a review of the code; whose is not recorded.
