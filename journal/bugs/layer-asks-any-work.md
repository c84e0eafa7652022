# A forged layer could ask for any number of runs

**How it showed.** `sweep --seeds 1` made every run that a forged layer named, at its start and again at its end. A seed takes a few bytes to name. So did a repair, for a lost file.

**Cause.** [Runs were made](store-tests-guess.md) until the layer was confirmed, and a false one never is.

**Fix.** In an honest layer, each run gives an answer that those before it don't. So a layer gets no run after one that gives none. And once a layer stays unconfirmed,
no later one gets any. A repair gives each layer its first run.

**Test.** `forged_layers_get_one_run_however_many_they_name` in `tests/tests/stores.rs`.

**Cost.** After a layer whose run gives no result here, the results that rest on later layers get reruns too.

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
