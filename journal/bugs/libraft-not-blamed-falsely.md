# Three kinds of libraft's failures might have been false blames: they are its own (K31)

**How it showed.** libraft's control fails under chaos, in 28 of seeds 1 to 300 at `70253bb`, and three kinds of failure had never been seen without Tidelock.

**What was found.** We read the traces against the source of 0.15.0, and ran the same program on Linux 7.3, with five members on loopback.

| failure | seeds | cause | on Linux |
|---|---|---|---|
| bad format version | 7 | `UvFsMakeOrOverwriteFile` creates the metadata in place. After a failed sync the disk has its size, and zeros | 6 trials of 6, on ext4 over a loop device that refused new blocks for 4 s, and was then mounted again |
| a segment past the snapshot | 3 | A failure to close a segment only sets `errored`, and appending goes on. `UvSnapshotPut` likewise moves the next index before it has stored a leader's snapshot | 5 of 6, with `fsync` failing for 3.5 s and a kill before the next snapshot. A kill 0.3 s later gave none in 6 |
| `refsDecr`, under `appendLeaderCb` | 3 | Two appends fail together, and each cuts the log back | 6 of 6, with a `fallocate` that took 250 ms and gave `ENOSPC` |
| `refsDecr`, under `replicationAppend` | 1 | `checkLogMatchingProperty` lets any message from index 1 through, and entries that have been compacted are appended again | not tried. The source does that for every such message |

The other 14 are crashes under `sendSnapshotGetCb`, which had been shown before. In the second and third rows `strace` gave the errors. That such a sync
can fail was shown apart: on a device that refused writes, the `fsync` after a segment's `ftruncate` gave `EIO`, and ext4 went on.

**Fix, test and cost.** None. [The corpus](../../bench/corpus/README.md#the-controls-own-bugs) lists them.

**Found by** the review that began this round of fixes (K31), among the problems that were already recorded.
