# Skippable frame refused

**How it showed.** An image archive compressed with pzstd is refused as no tar archive.

**Found by** an independent test of the clients and connectors.

**Cause.** Only an ordinary frame's magic number was known.

**Fix.** Those of skippable frames are too.

**Test.** `image_formats.rs`: `zstd_may_begin_with_a_skippable_frame`.

**Cost.** Not measured.
