# A deletion ignored uses beyond its first 10,000

**Found by** an independent review of the code.

**How it showed.** It was read in the code: a store with more orders could lose a new use to a restored deletion.

**Cause.** Any use above the last listed number was taken as known.

**Fix.** An unlisted use counts as known only if it is from a founding that the deletion names.

**Test.** `a_deletion_knows_a_use_beyond_its_list_by_the_founding` in `keeper/deletion_model.rs`.
