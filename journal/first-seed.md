# A trial in place of a slow first run

**Problem.** Workers see only the files that the submitter's runs have read, so a fleet waited for the whole first seed. For the full Driftnet that took 14 s on 32 processors, and two minutes on one.

| option | why not |
|---|---|
| publish the files as the first run goes on | on a machine that it shares with workers, its 32 threads and 3,900 processes would then compete with them. Its list of files might also be that of a bet which is lost later |
| always begin with a trial | most first runs take a fraction of a second, and show every file |
| **cut the first run off after 4 core-s, and make a trial** | chosen |

The trial lasts until 2 s after the last planned start, or for a twentieth of the run if that is longer. For the full Driftnet that is 3 s of 60. By the [figures](../docs/performance.md) for starting and for a steady second, the wait falls from
70 core-s to about 13. That is an estimate, and no fleet was timed.

**What it costs.** If programs read a new file later, every worker's first seed waits for it, and the submitter makes one whole run after all. So there is no trial where programs start at unknown times, behind barriers, by upgrades or on orders,
nor if it would be over a quarter of the run. A submitter that detaches can add no file later, and a hunt needs a run's cost, so both make the whole run.
