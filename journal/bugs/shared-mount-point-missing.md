# A mount point in a shared volume was missing in the other copies

**How it showed.** An engine makes a container's mount points and its `working_dir` in the volume, where all see them. Here only that host had them, and nothing stopped.

**Found by** an independent test of import.

**Cause.** They are laid with the host's files, and were no recorded change.

**Fix.** A container that starts tells the others of them as of any new folder or empty file, unless it has heard of them itself. Making them in all copies beforehand was passed over: a step that fills an empty volume would find the mount point of the service that waits for it.

**Test.** `shared_volumes.rs`: `a_mount_point_shows_in_all_copies_once_its_container_has_started`.

**Cost.** A watch on that folder, which would have had an event, stops the run.
