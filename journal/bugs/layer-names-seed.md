# Open: a store's writer can choose a seed that your machine runs

It is what remains of [store-tests-guess](store-tests-guess.md). It needs a private file that the scenario's own guests read, though not with the seeds that you ask for.

**How it shows.** A forged layer names such a seed, with a guess at the file. The sweep goes on only if the guess is right. With `--verify` it is worse: a damaged record
of that seed has it run here, and the file is uploaded. A hunt, and a sweep without `--seeds`, also take runs from the store.

**Cause.** An honest store has the same objects, if somebody else has swept that seed. A machine that is new to it can't tell the two apart.

**Tried.** To heed only the seeds that were asked for, by taking the others out of an honest store's layers. Seed 255 had read a rare file, and seeds 301 to 600 were screened.
Nothing then says which of those read it too, so each resumed sweep ran all 300 again, in 44 s in place of 1. That breaks the promise that no finished seed is repeated,
and [such a sweep can't detach](detach-trusts-layer.md). Nor does it help `--verify`, whose task is to run whatever is damaged.

**Left to try.** A screened record could have the hash of what its guests saw, so that one rerun confirms all that share it. That would close only the guess.

**Script.** `tests/known_bugs/trust/layer-names-seed`.
