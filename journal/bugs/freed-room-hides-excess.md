# Freed room hid what scattered stores had overdrawn

**How it showed.** A [scattered loop](scattered-stores-pass-disk-size.md) brought its host to 180 MiB on a disk of 170 MiB, removed another file, and passed. So did a program that wrote into the loop's spare blocks later.

**Cause.** Unseen stores were charged only when their own blocks were freed, or at the end. A spare block that was written in plain sight was charged, but nothing asked whether it fitted.

**Fix.** Unseen stores are charged when their 4 ms end, and before any file frees a block. Whatever charges a spare block notes an excess, and the run then stops with `DiskFull`.

**Test.** `room::an_excess_of_scattered_stores_is_hidden_neither_by_freed_room_nor_by_a_pause`.

**Cost.** Spare blocks are read once for each such 4 ms, and at each freeing within them if they could exceed the room. Not measured.

**Found by:** the author of the earlier fix.
