# `store status` counts a copy that its device has silently damaged

**How it shows.** An object's blocks are overwritten beneath a running OSD, in a way that inotify doesn't report and that spares [the stamp](snapshot-beneath-stalled-node.md): by the device, through the OSD's own descriptor,
or through a mapping that stays open. `store status` still says that all copies are there. If the other two disks are then replaced on its word, the object is lost.

**Found by** the stamp's author, while listing what it rests on.

**What does hold.** A write by any of the file's names ends the OSD, and has the whole disk read. Ceph's checksums keep damaged bytes from being served, and it mends them when they are read, or in its weekly deep scrub.

**Why it is open.** Only reading every byte can show such damage, and only for the moment of the reading. A status that did so would take hours on a real store, and be as old when it ends.
Before you replace two disks at once, give the third node's `osd/block` a `touch`: its node then has it read, and the status waits for that.

**Fix.** All of the above is as of `77cac5d`, which also has the script that showed it. [Shelves](../shelves.md) have replaced Ceph. Damage still shows only when a copy is read. But the status says how long ago that was, `fleet audit` reads everything, and `fleet retire` reads the copies that stay before it deletes any. If the last copy rots all the same, its seeds are run again.

**Test.** `tests/tests/shelves`: `a_shelf_is_not_retired_on_the_word_of_a_rotten_copy`.
