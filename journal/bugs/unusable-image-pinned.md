# An image for arm64 was pinned

**How it showed.** After a pull of an image with no amd64, imports failed even when its tag had been mended.

**Found by** a reading of the code.

**Cause.** It was pinned before it was looked at.

**Fix.** It is neither kept nor pinned.

**Test.** `registry.rs`: `an_image_for_another_processor_is_not_pinned`.

**Cost.** None.
