# One account of a disk's room

Writes, `fallocate`, mappings, installed files and the fault `disk_full` each had their own idea of what takes room, and four bugs lay between them.

**The rule.** A file takes room for its blocks, less the installed ones. Whatever needs blocks gets them in the order of their offsets while any are free, and under `disk_full` none are.
Every change to a file's blocks measures its charge before and after, so no caller adds or subtracts by itself.

**The oracle.** `tests/programs/room.c` makes 400 random calls with seven blocks free, on a host and on a real ext4 image. Every result, size, count of sectors and count of free blocks must be equal.
The image has no large folios, which Linux 6.1 lacks too. It showed one thing that nobody had expected: a write that fails beyond the end also frees the blocks that `fallocate` had set aside there, and may then succeed with them.

| question | options | choice |
|---|---|---|
| Does metadata take room? | Charge directories and extent trees, as ext4 does; or charge none | None, since a host may write all of its `disk_size`. What would take a block on ext4 still needs one to be free |
| Does freeing an installed block give room? | Yes, as on a real disk; or no | No. `disk_size` is the room for what the host writes, and a host is installed with the whole machine |
| What does a store into a hole do on a full disk? | Stop the run by name; or raise `SIGBUS` | `SIGBUS`, since that is the death which a test with a small disk is meant to find, and a program may handle it |
| Is that death excused under `disk_full`? | Like an exit that names the error; or only by `allow` | Like such an exit. We first asked for `allow`, which [blamed LMDB for the fault](bugs/injected-sigbus-fails-run.md) |

A store is admitted where the kernel is out of reach, so the faults in force are copied before each step of the process.

A `wipe` with `files` removes an installed file that the host has changed, while a whole wipe restores it. That stays so: the first is the loss of a file, and the second a new installation.
