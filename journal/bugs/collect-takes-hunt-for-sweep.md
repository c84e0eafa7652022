# Open: `collect` can take a hunt's damaged batch for a sweep's

**How it shows.** A batch in a hunt's store is damaged. A sweep asks for exactly its first and its last seed. `collect` deletes the batch, and `verify` passes, though its other runs are gone. No result is wrong, and the hunt makes them again if it is resumed.

**Cause.** A batch whose index is lost shows only the ends of its span. [It is taken for a sweep's](collect-hides-lost-batch.md) if both were requested, and then only requested seeds are waited for.

**Not yet tried.** A hunt could note its seeds in the store, as a sweep does. To wait for the whole span in every case would run seeds that a sparse sweep never asked for.

**Script.** `tests/known_bugs/lost/collect-takes-hunt-for-sweep`.

**Found by** an independent tester of that fix.
