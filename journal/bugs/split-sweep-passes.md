# A split sweep passed, and went on

**How it showed.** `results` called a sweep `SPLIT`. A resume without the scenario said "passed", and workers made more runs with one of the two files.

**Cause.** A split is found by reading the layers. A submitter without a scenario never read them, and a worker only when a run lacked a path.

**Fix.** Every submitter reads them when it starts, before its verdict, and when workers refuse. A fleet's worker reads what is new before each job, which costs one call to a keeper.

**Test.** `a_split_sweep_gets_no_verdict_and_no_more_runs` in `tests/tests/workers/rollbacks.rs`.

**Found by** a reading of the fleet's code by somebody who had not written it.
