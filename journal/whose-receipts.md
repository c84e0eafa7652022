# Whose receipts they are

**The problem.** Receipts were kept under a fleet's id, which any plan can claim. They now go under the hash of the authority's certificate, which keepers prove in each handshake.
But the old folders don't say whose they are, and they matter most when the ledger has lost everything.

| option for the old folders | verdict |
|---|---|
| leave them | A rollback around an upgrade would go unnoticed |
| believe the id in the authority's name | A stranger can give an authority any name |
| have the keepers show a position that the client was told | It fails exactly when the ledger has gone back |
| have the user move the folder | Every user and worker would have to, or lose the protection unawares |
| **have a keeper show that it can sign one receipt** | Chosen. It needs only the key in the keeper's plan |

The client sends the facts of its smallest receipt, other than the pages that list files. The keeper answers with a hash of its authority, keyed by the signature. So no signature is given away, and a stranger who asks the real
fleet gets an answer that fits only that fleet.

**What it cost,** until [the choice of that receipt was changed](bugs/old-receipts-shown.md). A stranger who knows the id, and whose plan is used before the user's own has been since the upgrade, sees those few facts. The signatures are keyed hashes, so no proof can do without the message.
