# Stores into a mapping ignored the disk's size

**How it showed.** A program stored and synced 64 MiB in a sparse file on a disk of 1 MiB, and passed. ext4 gives it `SIGBUS`.

**Cause.** The first store into a clean page gave it a block without asking for room.

**Fix.** It asks [the same rule](../room.md) as a write. A page that is refused stays clean, so the store raises `SIGBUS`, and a call gets `EFAULT`. That holds under `disk_full` too, where the death [is the fault's doing](injected-sigbus-fails-run.md). The stores of a very scattered loop [are charged late](scattered-stores-pass-disk-size.md).

**Test.** `room::a_store_into_a_hole_of_a_full_disk_is_a_bus_error_that_says_why`, and the comparison with ext4 beside it.

**Cost.** Each step of a process that has such a mapping looks at the faults in force. Not measured.

**Found by:** an independent test of the kernel.
