# `nocopy` didn't keep an image out of a volume

**How it showed.** nginx mounted `static:/html:nocopy`, and didn't depend on web. Its welcome page filled the volume, and web lacked its own files.

**Found by** an independent test of import.

**Cause.** The import left `nocopy` out, and a plan had no field for it.

**Fix.** A container lists such volumes beside its read-only ones. They are filled from the first image without it, or stay empty and root's.

**Test.** `shared_volumes.rs`: `no_image_fills_a_volume_that_it_mounts_with_nocopy`.

**Cost.** None.
