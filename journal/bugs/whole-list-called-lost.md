# A whole list of files was called lost

**How it showed.** Runs had expired, and one bit of the journal rotted outside any list of files. On a new machine, `sweep SCENARIO --verify` of other seeds exited with 2 for a lost list, and `fetch` of an expired seed with 4.

**Cause.** Once its traces were gone, only a run could show that the list still covered a view. A seed that the user hasn't asked for is shown only what this machine has confirmed, and its stop at any other file was taken for another view.

**Fix.** Expiry first records each view as an offer, and a repair counts a view as covered if an offer has its hash (`store/src/unfounded.rs`). Where there is none, the refusal says that the seed wasn't asked for, and advises leaving out the scenario. To show that seed the store's own files was rejected: a forged one could be a program, which `sweep SCENARIO` must never run.

**Test.** `damage_outside_the_list_of_files_costs_expired_runs_nothing_on_a_new_machine` in `tests/tests/damage.rs`.

**Cost.** One list in the ledger for each view that expires, up to 100. Further views, and those that an earlier build let expire, still take a run.

**Found by:** an independent test of the stores.
