# Installed bytes were charged to the disk's size

**How it showed.** One row inserted into a seeded SQLite database of 8 MB filled a `disk_size` of 4 MiB.

**Cause.** Copying an installed file up went through the same allocation as a write. So did reading it again after a power cut.

**Fix.** A file's charge is [derived from its blocks](../room.md), less the installed ones. The device remembers which those are, so a cut that undoes a truncation or an `unlink` charges nothing either.

**Test.** `room::installed_blocks_take_no_room_whatever_a_power_cut_undoes`, and the comparison with ext4 beside it.

**Cost.** Not measured.

**Found by:** an independent test of the kernel.
