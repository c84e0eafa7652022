# An OSD whose disk is damaged fails for ever

**How it shows.** A block of Ceph's own records in `osd/block` is damaged. The OSD fails at every start, and its node goes back to the gate each time, until somebody empties the folder.
The node counts as away meanwhile, `store status` exits with 1, and nothing is lost.

**Cause.** The node only ever tries the same disk again.

**Why it doesn't empty the disk by itself.** An OSD with a sound disk fails too, when memory, ports or the machine's allowance of asynchronous I/O run out, or while a device is briefly gone.
To empty that disk destroys a copy, which may be the last: the others can have gone on without it and still lack some of its objects. To keep the file beside a new one needs twice the room, and the gate
would take the node for empty. [The same was tried for the monitor](damaged-monitor-loops.md), and lost data.

**Found by:** not recorded.

**Fix.** All of the above is as of `77cac5d`, which also has the script that showed it. [Shelves](../shelves.md) have replaced Ceph. A shelf has no records to open. Its damage is that of single files, which are copied again.

**Test.** `tests/tests/shelves`: `a_shelf_with_a_damaged_disk_starts_and_is_mended`.
