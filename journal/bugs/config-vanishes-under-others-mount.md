# A ConfigMap's file vanished under another container's mount

**How it showed.** A container lacked `/app/app.conf` if another had a volume at `/app`.

**Found by:** an independent test of the fixes of import.

**Cause.** The file was laid into that volume, which this container didn't have.

**Fix.** The host has one volume inside another only if all containers do. A mount inside a volume leaves just its mount point there. A working directory is made as its container starts, and no longer shows in a volume before.

**Test.** `pods.rs`: `each_container_sees_its_own_mounts_and_no_others`, over 36 pairs of layouts.

**Cost.** Not measured.
