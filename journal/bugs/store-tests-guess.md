# A store's writer could test a guess at the submitter's file (K21)

**How it showed.** The writer added a layer that listed a path with the hash of a guess. The sweep went on if it was right, and ended if it was wrong.

**Cause.** The submitter compared each layer with its own files, since results that were made with other files are not those of its scenario.

**Fix.** `origin.rs` compares the store only with what guests have seen in runs on this machine, which a sweep uploads anyway. Guests here are shown only
answers that are *confirmed* in that way, and no other file is downloaded or opened. Three steps keep a changed file from passing:

1. A layer that this machine has confirmed before, for this store and scenario, is compared with its files as it always was. The user's cache has the marks.
2. For any other layer, the runs that it names are made here, without checkers, and nothing is stored. An honest layer is then confirmed, or contradicted.
3. A layer may still be unconfirmed, if it is forged or its run is not deterministic. Before a verdict, every result that may rest on it gets a rerun here.
   A result is spared if it was made before that layer, or if its manifest is all confirmed. If the rerun gives no result, the exit status is 4.

The last two are also done when a sweep ends, so they cover layers that another submitter has added meanwhile.

A layer could still [name any seed](layer-names-seed.md). That entry has how these steps have changed since.

**Tests.** In `tests/tests/stores.rs`: `a_guess_at_a_file_that_no_guest_reads_is_never_compared`, `a_sweep_runs_the_seed_of_a_layer_once_on_each_machine`
and `a_changed_file_that_only_finished_seeds_read_is_found_on_any_machine`.

**Cost.** A sweep or a hunt that is resumed with its scenario, on another machine or without its cache, first makes one run for each layer, one after another. With 2,000 small
seeds in four layers that took 0.34 s in place of 0.30; a large scenario takes the time of its runs. The cache gains an empty file for each layer.

Those runs repeat finished seeds, which [P37](../../tests/promises/promises.md) rules out. That [can't be helped](resume-repeats-seed.md): an honest layer and a forged one look the same until a guest
has read the file, and without a look at it a changed file would pass. The promise holds on the machine that began the sweep, and no result is replaced on any:
`a_sweep_on_a_new_machine_changes_nothing_in_the_store`.

**Found by** the review that began this round of fixes (K21), among the problems that were already recorded.
