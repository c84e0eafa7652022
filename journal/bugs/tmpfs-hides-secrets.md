# A tmpfs at `/var/run` hid the secrets in `/run/secrets`

A host's files were laid in the order of their spelling, so the tmpfs came second, and covered `/run` through the image's link.

Before a file is laid, any mount that links put above it now goes first.

Test: `a_mount_that_is_named_through_a_link_hides_nothing_below_it`, in `compose.rs`. Cost: a few more look-ups at a host's first boot.

**Found by** the review that began this round of fixes.
