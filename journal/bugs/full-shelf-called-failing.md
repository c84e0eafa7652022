# The status didn't tell a full shelf from a failing one

**How it showed.** Shelves with no byte free were shown as "full or failing".

**Cause.** Any failed trial write gave those words, also one that had found no room.

**Fix.** A shelf with under 1 MiB free is called full (`tidelock/src/commands/fleet/status.rs`).

**Test.** The fault `shelf_full_disk` of the promise check.

**Cost.** None.

**Found by:** the promise check, with seed 8803.
