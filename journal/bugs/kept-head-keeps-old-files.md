# A worker stored runs of an old file in a store that had kept only its head

**How it showed.** As [worker-keeps-old-files](worker-keeps-old-files.md), but `head.json` stayed, as it does when an early copy of a store is put back.

**Cause.** The sweep's identity was the same, and new layers took the numbers of those that the worker had read.

**Fix.** A worker remembers the size and the time of each layer, and lists them again before it stores a result. If they are others, it drops the runs,
reads the layers afresh and starts the job again. A worker that stalls between that look and its write, for as long as it takes somebody to replace the
store's files, can still store one job, which [no reader counts](stalled-write-of-old-files.md).

**Test.** `so_does_one_whose_store_keeps_its_head_even_in_the_middle_of_a_run` in `tests/tests/workers.rs`.

**Cost.** One small listing for each job.

**Found by:** not recorded.
