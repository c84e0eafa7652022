# Each worker had each kind of failure run again

**How it showed.** In a fleet's forked sweep, each worker had the first failing seed that it saw run again from time zero, though another worker had checked that kind of failure. With few seeds for each worker, that cost what the fork had saved.

**Cause.** The worker decided, and it knows only its own runs.

**Fix.** A worker's wish is now only a candidate. The dispatcher and the submitter weigh it against the store's other wishes (`store/src/shared_reruns.rs`). It waits while lower runs of the same order await a rerun for all of its failures, and lapses once those are made.
So a rerun that is given up leaves the next seed its own. An order says whether its submitter knows this rule, since one of an earlier release waits for every wish.

**What failed.** At first any failure gave cover. One of a sick checker was then overruled by a later command, a higher seed's lapsed wish came back, and its rerun on the mended machine made it nondeterministic.
So a checker's failure from before any seed had passed covers nothing.

**Not built.** A job could carry the kinds that are checked, as it does the first failure. But all of a fleet's first jobs begin before any has ended, and those are the ones that cost.
Nor does a rerun wait for lower seeds that are still running, so a higher seed that ends first still gets one. Among `n` seeds that fail alike and end in any order, that is about `ln n` reruns.

**Test.** `workers/reruns.rs`.

**Found by** a forked sweep of the Tor network through a fleet.
