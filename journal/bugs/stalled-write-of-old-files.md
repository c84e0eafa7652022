# A stalled worker stored one job of old files in a store that had kept only its head

It is what remained of [kept-head-keeps-old-files](kept-head-keeps-old-files.md).

**How it showed.** A worker stalled after its last look at the layers, and before its write. Somebody then emptied the store but for `head.json`, and swept
with other files. The worker woke, and its runs counted, so a seed passed that fails with the store's files.

**Cause.** A record said which start of the sweep it belongs to, and not which layers it was made with. A store can't make one write depend on another object.

**Fix.** Each layer has a *mark*, the hash of its answers and of all before. A record has the mark of its layers, and every reader sifts records in
`provenance.rs`. A witness has its layer's mark in its name, so results count while a layer is damaged. A repair may build other layers, so a run with
another mark is judged by its manifest: it counts if the store gives every answer that its guests got. If the store only lacks one, `verify` names the run,
and a repair adds it.

A screened run has no manifest. It now outlasts a repair that rebuilds the same layers, and is otherwise made again. Before, a repair deleted them all.

**Tests.** In `tests/tests/stores.rs`: `a_late_record_of_old_files_does_not_count_in_a_store_that_kept_its_head`, and the three after it.

**Cost.** The format changes. Earlier stores can still be read and verified, and their records count as before. A reader also reads the layers, and a worker lists them
once more after a run with no result. After a repair that changed the layers, readers open each earlier run's manifest: `results --quick` of 2,000
small runs took 0.38 s in place of 0.19. `collect` leaves a record that doesn't count.

**What would not do.** A second look after the write leaves a gap too, and a worker that then deleted its record would lose a confirmed result
whenever a layer had only been damaged.

**Found by:** not recorded.
