# A hunt waited for ever for the rerun of a hunt that had died

**How it showed.** Two forked hunts shared a store on a fleet. The one with the lower seeds stored a failure, and was killed before its rerun. The other's 24 runs all finished, but it counted 21, and waited beside idle workers.

**Cause.** The keeper weighs a wish for a rerun against the runs of its own order, found these covered, and dropped them. A hunt's submitter follows the whole store, and went by the lowest run with that failure, whose rerun was only promised.

**Fix.** A submitter goes by the reruns that have been made, and by no promise. The keeper still stops at the lowest run, since it asks for each wish at each call of a worker.

**Test.** `a_rerun_that_is_made_covers_though_a_lower_one_never_comes`, in `store/src/shared_reruns.rs`.

**Found by** an independent test of the engine, by reading. An independent check of the promises then made it happen.
