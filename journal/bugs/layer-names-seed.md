# A store's writer could choose a seed that your machine ran

It is what remained of [store-tests-guess](store-tests-guess.md). It needs a private file that the scenario's own guests read, though not with the seeds that you ask for.

**How it showed.** A forged layer named such a seed, with a guess at the file, and the sweep went on only if the guess was right. With `--verify`, a damaged record
of that seed had it run here, and the file was uploaded. So did an unfinished record in a hunt.

**Cause.** Every run on the submitter's machine was shown its files, whoever had asked for that run.

**Fix.** A proposal has the user's *choice* of runs (`choice.rs`), and `Runner::spec`, by which every run is started, shows this machine's files to no other. Another run gets the
answers that are confirmed. If it looks elsewhere it waits, as on a worker, or the command is refused. `--allow-files` chooses all runs.

A layer of somebody else's seed can then stay unconfirmed. Three things keep that cheap:

- One chosen seed is run in that one's place, which as a rule reads the same files.
- Each record has its *view*, the hash of all that its guests saw. One run here confirms all results with that view, screened ones too.
- The user's cache remembers answers, and not whole layers. So it outlasts a repair that builds other layers, and keeps a layer's confirmed part.

A hunt chooses all of its million seeds unless it has `--runs`. No narrower rule would hold: a writer who stores results for the first N seeds has made
what an honest hunt leaves, and the same command must then go on with the next. It branches only from seeds of its own.

**Failed before.** Without views, 300 screened seeds that might rest on such a layer were all run again, in 44 s in place of 1.

**Tests.** `tests/tests/unasked_seeds.rs`.

**Cost.** A record grows by 74 bytes. On a new machine, a repair, a hunt or `--detach` needs `--allow-files` if it depends on a file that only other people's seeds have read.
What the cache knew of layers is forgotten once. [A resumed sweep still repeats a seed](resume-repeats-seed.md).

**Found by** an independent attack, in [the checks of the promises](../promise-checks.md).
