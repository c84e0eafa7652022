# Workers on one machine took each other's process ids, and seeds were set aside

**Found by** a trial of the main job: `tidelock cluster --workers 32`, with 64 seeds of the full Driftnet. It failed six times of six.

**How it showed.** `clone` gave `EAGAIN` in most runs, and after three such failures a seed was set aside.

**Cause.** Each worker saw that the machine had ids for its one run of 3,900 processes, so none packed. A worker did excuse a failure if the ids were still short afterwards,
but the runs failed together, and had freed them by then.

**Fix.** A job says how many runs other workers of its host may be making (`dispatch/src/crowding.rs`). A worker packs if the ids don't suffice for all of those.
A run that still lacks ids or memory beside them leaves no record: the dispatcher gives that host only as many jobs of the sweep as survived, and one more for each round that ends well.
Once that is down to one, a lack of room is the machine's, as before.

| also considered | why not |
|---|---|
| Divide each worker's budget by the number of workers | A worker can't count the others, and a run that needs more than its part could then run nowhere |
| Add up the jobs' memory for each host name | Containers may share a name and have limits of their own. They would get one job for all of them |
| Lock files, by which workers share one room | Workers of different users and containers share no folder |

**What is left.** Containers with different host names don't know that they share a machine. They have only the earlier excuse.

**Test.** `tests/tests/workers/neighbours.rs`. Both tests fail with the build before.
