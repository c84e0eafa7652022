# An image's `/run` was writable by all, and it got a `/var/tmp` that it lacked

Hosts with an image got the same scratch directories as any other, so a container's commonest failure, no permission for its pid file, passed. A new
volume also belonged to the service's user, where a container engine gives it to root.

An image now has only the `/run`, `/tmp` and `/var` that its layers give it, and a new volume is root's.

Test: `a_user_can_write_only_where_a_container_lets_it`, in `compose.rs`. Cost: an image's `/run` is on the disk, as in Docker, so a power cut leaves stale files in it.

**Found by** the review that began this round of fixes.
