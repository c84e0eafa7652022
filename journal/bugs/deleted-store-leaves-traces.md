# A killed worker's trace outlasted its store

**Found by** an independent test of the fleet.

**How it showed.** A worker was killed between storing a trace and committing it. When the store was deleted, that trace stayed for up to a day.

**Cause.** A deletion asked for a listing of the shelves only if an order still stood.

**Fix.** Every deletion asks for one. Deletions share a listing, and those take at most a twentieth of the time.

**Test.** `a_deleted_stores_uncommitted_copies_go_too` in `deletion/strays.rs`.

**Cost.** In a bucket, each such listing is 256 requests or more.
