# A mount point in a shared volume is missing in the other copies

**How it showed.** This is still open. An engine makes a container's mount points and its `working_dir` in the volume, where all see them. Here only that host has them, and nothing stops.

**Found by:** an independent test of import.

**Cause.** They are laid with the host's files, and are no recorded change.

**Fix.** None was tried. To record them as missed changes would stop every project that has `.:/app` beside a private `/app/node_modules`. Each host would have to make the others' mount points, as empty folders.

**Test.** `tests/known_bugs/kernel/shared-mount-point-missing`.

**Cost.** None.
