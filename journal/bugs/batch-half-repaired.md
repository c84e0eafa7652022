# `sweep --verify` made again only the first seed of a batch whose index was damaged

**How it showed.** By review. Unless the others were among `--seeds`, they stayed pending, and after `collect` nothing said that they had been lost.

**Cause.** Such a batch can't say which runs it held, so its damage is noted under its first seed.

**Fix.** A repair takes every seed that was ever requested, that the batch's key spans, and that lacks a result. The names of branches are lost with the index.

**Test.** `a_repair_makes_again_every_seed_of_a_batch_whose_index_is_damaged` in `tests/tests/stores.rs`.

**Cost.** Nothing.

**Found by** a review of the code; whose is not recorded.
