# Letting passing traces expire

**The problem.** 100,000 full Driftnets take 18 TB, twice, and nearly all of that is passing runs that nobody opens. A run can be made again in 100 s, if its inputs and its Tidelock are still there.

| option | verdict |
|---|---|
| `--keep-failing-only` | It must be chosen before the sweep, and its seeds were never finished |
| a bucket's own rule of expiry | The ledger would call those runs lost, and workers would make them all again |
| a standing age in the ledger, which the keepers obey | It needs a new kind of fact, does nothing for a folder, and lets one keeper's wrong clock delete everything |
| **`collect --expire-after AGE`** | Chosen. It is the owner's deed each time, and the same for every store. A timer can run it |

**What must be kept.** A fleet had the submitter's binary, and a folder had none, so an upgrade would have made its expired runs unreachable for good. The command therefore stores its own binary and reads every
input before it gives an order, and `verify` fails without that binary. Only the sweep's version can do so. Another hands the command to the stored binary, but only by `--allow-build`, since a store may be a stranger's.

**`fetch` makes the run where it is, and stores nothing.** To order it from the workers would need the owner's rights and a worker, and would undo the expiry. Another digest is recorded as for any rerun.

**A blob expires whole.** One failing run keeps its job's passing traces, which are 8 MiB at most beside it. Large runs have a blob each. To rewrite blobs would free little, and add a way to lose a failure.

**A wrong guess.** The audit seemed ready, since it knew an expired blob from a lost one. But a run that had been lost, made again and then expired still counted as lost by its first blob.
