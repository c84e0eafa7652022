# Each copy of a shared volume started with its own image's files

**How it showed.** An application's image had static files in a volume, which a proxy served. The proxy's copy was empty, so a correct system failed.

**Found by:** an independent test of import.

**Cause.** Each host filled its copy from its own image, at its own path.

**Fix.** All take the directory of the first image that has anything there, in the order of their dependencies and then of the hosts. If all are empty, a host whose image lacks the directory takes the first one's mode and owner. `import` also marks a volume that is mounted only for reading.
The engine's rule was recalled and not read. [Mount points](shared-mount-point-missing.md) were fixed later.

**Test.** `containers.rs`: `every_copy_of_a_volume_starts_with_the_files_of_the_first_image_that_has_any`.

**Cost.** If two images have files there and neither service waits for the other, an engine has a race, and every seed has the same winner.
