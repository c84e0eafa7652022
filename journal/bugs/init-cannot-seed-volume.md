# An init container could not seed a volume

**How it showed.** It was to copy the image's `/www` into a volume at `/seed`, and found that empty volume at `/www` too.

**Found by:** an independent test of the fixes of import.

**Cause.** A container kept the host's own mount of each of its volumes, because `getcwd` gave paths there.

**Fix.** A container has a table of its own mounts, which its paths, `getcwd` and `/proc` go by. That replaces `same_as`, and two refusals: two volumes at one path, and a second mount inside another.

**Test.** `pods.rs`: `each_container_sees_its_own_mounts_and_no_others`, over 36 pairs of layouts, and `an_init_container_seeds_a_volume_from_the_folder_that_it_will_cover`.

**Cost.** In a pod, each step of a path looks through the container's mounts. Not measured.
