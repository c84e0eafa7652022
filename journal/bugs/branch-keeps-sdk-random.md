# A branch could not steer a workload

**How it showed.** A workload drew each of six steps from the Antithesis SDK. 704 runs reached the third, and none the fourth.

**Cause.** A branch drew only chaos anew.

**Fix.** From a branch on, a host's random bytes come from a new stream. `general.reseeds` keeps that when chaos is written out as faults. See [what forks and branches share](../what-forks-share.md).

**Test.** `tests/tests/branches.rs`.

**Cost.** A search in a list that is mostly empty, for each draw of random bytes. Not measured.

**Found by:** a trial as a new user.
