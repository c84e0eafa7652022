# A bucket's store was refused once it had been copied

**How it showed.** A store whose prefix had a colon was moved to another prefix, object for object. Every command then exited with 2, and advised the old prefix.

**Cause.** Any [recorded spelling](encoded-prefixes-collide.md) but the given one was refused.

**Fix.** Only one that leads to the same objects is (`store/src/store/spelling.rs`). So a rotten record bars nothing either.

**Test.** `a_store_that_has_recorded_its_prefix_opens_where_it_is_copied` in `tests/tests/buckets.rs`.

**Cost.** The copy opens by both spellings of its new prefix.

**Found by:** an independent test of the stores.
