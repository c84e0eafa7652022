# A joined service's mounts could land in the first service's files

**How it showed.** A service that `--join` made a tenant lacked each bind, volume and working directory whose top folder wasn't in its image. Test commands that were bound at `/opt/antithesis` were silently never run.

**Found by** an independent test of containers.

**Cause.** A path is resolved from its deepest folder that exists. With none, it was taken as it stood, and so from the host's root.

**Fix.** With none, it starts at the root that it was resolved in.

**Test.** `each_has_its_own_mounts_where_its_image_has_no_folder` in `tests/tests/joined_services.rs`.
