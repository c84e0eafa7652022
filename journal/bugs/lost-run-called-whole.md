# A lost run was taken for nondeterministic, and the fleet called whole

**How it showed.** A checker had failed the seed for lack of a library, and later passed it. Once its copies were gone, `results` called it lost, and the status said that no worker could make it again.

**Cause.** The audit's own record of divergences knew nothing of doubts.

**Fix.** It leaves out overruled results, as `History` does. It keeps only hashes, so it can't be a `History`, and a test holds the two together.

**Test.** `it_agrees_with_a_history_on_random_facts` in `fleet/src/audit/divergence.rs`.

**Cost.** One entry for each attempt, where equal reruns shared one.

**Found by** an independent test of the fleet.
