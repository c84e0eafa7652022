# A limit: a sweep that is resumed on a new machine repeats a finished seed

**How it shows.** With its scenario and no cache, it first runs one seed for each layer, or for each view that is [left in doubt](layer-names-seed.md). [P37](../../tests/promises/promises.md) says
that it repeats none. Nothing of those runs is stored, and no result changes.

**No fix is possible** that keeps two other promises: a changed file is refused, and a store's writer can't test a guess at a file.

Take a store which says that seed 1 is finished, and has read the file F with the contents G. A new machine shares no secret with the store's honest writers, so a forger can make every byte of that.
The machine's own F is not G. There are two cases:

1. The store is honest. Then the sweep must be refused, or it reports a result of other files.
2. Seed 1 never looks at F, and G is a guess. Then the sweep must do just what it does if F is G, which is to go on.

The store and F are the same in both. They differ only in whether the program, with seed 1, looks at F. For an arbitrary program nothing tells that but to run it.

Nor can the run be kept for when F differs, which would spare the usual resumption. The writer sees when the sweep next touches the store, and would read the answer from the time that the run takes.

**Ways round it.** Leave out the scenario, and nothing is compared or repeated. Or keep the cache, as the machine that began the sweep does.

**Settled** as a limit, which [the manual](../../docs/sweeps.md#on-one-machine) and the promises state. The ledger changes nothing here: whoever can write a store can write its facts.

**Test.** `a_sweep_runs_the_seed_of_a_layer_once_on_each_machine` in `tests/tests/stores.rs` bounds it: once on a new machine, and never without the scenario.

**Found by:** not recorded.
