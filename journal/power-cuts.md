# What a power cut leaves

**Problem.** A crash used to take each file back to its last sync, and lose no name. That is both too harsh and too kind. A file
written five minutes earlier was lost, so RabbitMQ couldn't start again. But a file rewritten in place always kept its old contents, an
`msync` of one page saved the whole file, and no unsynced page ever survived, so the commonest crash bugs couldn't be found. The
copy that a crash went back to also counted against the quota, so that a later crash changed `statfs` before it.

**Asking ext4.** We made a small ext4 on a loop device, with default options, on Linux 7.3. After each step we copied the device,
replayed the journal in the copy with `e2fsck`, and read it with `debugfs`.

| step | the copy had |
|---|---|
| create and write; then also sync the directory | no file; then an empty one |
| append three times within the last block, and commit | the new size, with **zeros** for the new bytes |
| append to a file that ends at a block's end, and commit | the old size |
| `O_TRUNC` and write, without closing, and commit | an empty file |
| the same, closed; or renamed over another file | the new contents, 4 times of 4 |
| rename to a new name, and commit | an empty file |
| unlink one file, and `fdatasync` an overwrite of another; then `fsync` it | the first file still there; then gone |
| create and `fdatasync` | the name too |
| rename and `fdatasync`; then `fsync` | the old name; then the new |

We had expected `data=ordered` to make every append a prefix of what was written. The second row showed otherwise, and the model has it.
The probe sees only what an idle device does, not the races. Those come from what we know of ext4's design: closing a truncated file only
*starts* writeback, so a commit may overtake it. For a rename over an old file we keep the documented guarantee, which errs towards
blaming no program.

**Options.** Only the last was built.

- *Log every write, and replay a legal subset at the cut.* Memory grows with what is written rather than with the files, and writes
  through a mapping can't be logged.
- *Choose old or new for each dirty page at the cut.* A page could never hold a version in between, and "data written, later rename
  lost" couldn't happen.
- *Follow the device as time goes on.* Each changed file has a second image, into which pages are really written back, by age or
  early by the seed. Metadata is changed at once and leaves an undo record; a commit just drops the records. The cut writes some more
  pages, and undoes a suffix. Ordering needs no rules of its own: it follows from recording an allocation after its data.

Faults of the disk itself have one place each to go: `Blocks::write` for errors and torn pages, `disk::sync` for failed and slow syncs,
and `cut.rs` for weaker orders.

**Staying invisible.** Three things would have let a later crash show. The second images counted towards the quota. The journal
keeps a removed file alive, and so its room; the page cache now goes when the last node does. And the ids of the store's extents
are in `/proc/PID/maps`, so hidden extents are numbered from the other end.

**Tests.** Each of 26 small cases must come to exactly its set of outcomes over 400 hosts. A guest makes random calls, and after each
cut judges what is left against the states that the same calls pass through in `/dev/shm`. It found one fault in the model, at about
its 2,600th cut: punching out a file's unwritten last page left no page to carry the size to the disk, so `fsync` lost it.
With that mended, 16,000 more cuts passed.

SQLite and LMDB run as two processes on one database, under overlapping cuts, kills, restarts and pauses:

| | seeds | starts | commits | starts that missed a commit | broken |
|---|---|---|---|---|---|
| SQLite, `DELETE` with `EXTRA`; `TRUNCATE` with `FULL` | 30 each | 15,617 | 330,707 | 0 | 0 |
| SQLite, WAL with `FULL` | 30 | 8,043 | 355,509 | 0 | 0 |
| LMDB, plain and with `MDB_WRITEMAP` | 30 each | 17,377 | 1,724,170 | 0 | 0 |
| SQLite, `DELETE` with `FULL` | 2 | 462 | 11,259 | 69 | 0 |
| SQLite, WAL with `NORMAL` | 2 | 476 | 25,570 | 77 | 0 |
| SQLite, `OFF` | 2 | 48 | 1,624 | 3 | 448 |
| LMDB, `MDB_NOSYNC` with `MDB_WRITEMAP` | 2 | 76 | 12,647 | 12 | 431 |

**Two alarms that weren't the model's.** The first checker took a counter that one process had merely *found* for an acknowledged one,
and two overlapping looks then seemed a loss. With that mended, LMDB 0.9.24 still lost one commit in 64,073. The trace showed the commit
safe on the disk. After the reboot, the first opener had been killed while it held the exclusive lock and before it had reset
`lock.mdb`; the second then got its shared lock, and trusted the transaction number that the cut had left there. The same steps on real
Linux, with a stale `lock.mdb` copied into place, lost a commit and then damaged the database. It is LMDB's own bug, so the test's
processes now open the database in turn.

## A synced file in an unsynced directory

POSIX lets a power cut lose such a file's name, and the model never does. So we asked ext4, XFS and Btrfs, with default options on Linux 7.3, by copying a loop device after each step and mounting the copy. All three agreed.

| step | the copy had |
|---|---|
| create, write, and `fsync` or `fdatasync` | the name and the bytes |
| the same with `fsync`, below two new directories | the whole path and the bytes |
| `fsync`, and then rename | the old name |
| `fsync`, rename and `fsync` again | the new name |

To lose the name would blame servers that are safe on all three, so the model stays.

## Faults of the disk

A failed sync could simply return `EIO` and leave the pages dirty. Retrying would then always work, and the commonest real bug, which is
to retry, could never show. So it does what Linux does: the pages become clean without being written. That needs Linux's `errseq_t` too.
Without it, one process's failed sync would silently drop another's pages, and a correct program would be blamed.

Tearing is a fault of its own, and not part of every power cut. Whether a device can tear a page depends on its sector size, and some
correct programs are written for devices that can't.
