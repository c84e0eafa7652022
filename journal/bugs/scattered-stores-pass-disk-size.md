# Scattered stores outgrew the disk, and passed

**How it showed.** After a loop over 20,000 scattered pages, a program stored 160 MiB on a disk of 120 MiB.

**Cause.** Such a loop gives [spare blocks](zeros-stay-a-hole.md) to whole folios. They take no room, and stores into them are unseen.

**Fix.** Spare blocks that aren't all zeros are charged before they are freed, at a power cut and at the end of the run. If they don't fit, the run stops with `DiskFull`. To charge whole folios would refuse programs that have room, and to give none would have such a loop fault at every store. That missed [an excess that was freed again](freed-room-hides-excess.md), and [a store of zeros](scattered-zeros-take-no-room.md), whose fix has replaced all this.

**Test.** `room::scattered_stores_that_outgrow_the_disk_get_a_bus_error`.

**Cost.** Those blocks are read once. Not measured.

**Found by:** the author of [the earlier fix](stores-ignore-disk-size.md).
