# The store's read-only key could write

**How it showed.** It turned on versioning, after which no sweep could use the bucket, and it made a bucket that anybody could write to.

**Cause.** It belonged to a subuser of the bucket's owner, and Ceph 16 checks only the owner for those requests.

**Fix.** It is a user of its own, who may make no bucket and only read, and whom the bucket's policy lets get and list. The gateways speak nothing but S3.
An older store is changed over when its first node starts, and the key stays the same.

**Test.** `the_key_that_reads_can_do_nothing_else_even_on_a_store_that_was_set_up_with_a_subuser` in `tests/tests/gate.rs`.

**Cost.** The first start after an upgrade sets the store up again, and the other gateways wait for that. What the key has done before is not undone.

**Found by** the review that began this round of fixes.
