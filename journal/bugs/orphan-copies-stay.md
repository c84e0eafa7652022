# Copies that the ledger never heard of were never deleted

**Found by** the author of the shelves.

**How it showed.** A worker that died between its write and its commit, or a keeper that died while it had mirrors, left files on shelves. They only took room.

**Cause.** That the ledger doesn't name a file is no evidence that nobody was told of it. After the keepers have gone back, the only copies of confirmed runs look just so. So no age makes such a deletion safe.

**Fix.** The audit lists each shelf when it starts, daily, and for `fleet audit` (`fleet/src/audit/strays.rs`). A file goes only on positive evidence: its head names a deleted store, or it is an input, or enough copies of all its runs have just been read elsewhere.
The last takes an order in the ledger, which is committed only if the ledger has still not heard of the file. Otherwise `collect` could give up the other copies in its favour.

**Test.** `tests/tests/deletion/strays.rs`.
