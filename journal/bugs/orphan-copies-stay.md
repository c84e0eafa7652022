# Copies that the ledger never heard of are never deleted

**How it shows.** A worker that dies between its write and its commit, or a keeper that dies while it has mirrors, leaves files on shelves. They only take room.

**Why it stays open.** That the ledger doesn't name a file is no evidence that nobody was told of it. After the keepers have gone back, or while a journal is skipped, the only copies of confirmed runs look just so, and a receipt may bring their facts back at any later time. So no age makes such a deletion safe.

**Weighed.** On paper: a listing of each shelf, with deletion of a file whose hash is that of an input, or whose head names only runs that have enough other copies. That would be safe, and was not built.

**Found by:** the author of the shelves.
