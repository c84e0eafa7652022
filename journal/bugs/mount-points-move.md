# Volumes and bound files could be renamed over, moved and removed

They had no mark, and the kernel knew a mount only by a change of file system. So `sed -i` on a bound file, or a rename into a volume, worked where a
container gets `EBUSY` or `EXDEV`.

The root of each entry in the mount table now has a mount id. `rename`, `link`, `unlink`, `rmdir`, `RESOLVE_NO_XDEV`, `statx`, `fdinfo` and the listings
of mounts in `/proc` all go by it.

Test: `volumes_and_binds_are_mount_points_as_on_linux`, in `compose.rs`, which compares with real mounts.

Cost: a rename or a link walks up to its mount's root. Moving a folder that a scenario has bound now fails.

At first a single bound file was a mount on every host. That broke scenarios that install a file with `bind` and then rotate or rewrite it, so with no
image it stays an ordinary file (`a_bound_file_is_ordinary_outside_a_container`, in `settings.rs`).

**Found by** the review that began this round of fixes.
