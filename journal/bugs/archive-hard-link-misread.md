# A hard link in an image's archive led nowhere

**How it showed.** An archive in which one layer was a hard link to another was refused for a missing member.

**Found by** a reading of the code.

**Cause.** The link's target was taken to start at its own folder, as a symbolic link's does.

**Fix.** It starts at the archive's top.

**Test.** `image_formats.rs`: `a_layer_may_be_a_hard_link_to_another_member`.

**Cost.** None.
