# Open: a new folder in a shared volume outlasts earlier changes

**How it shows.** `mv t final; mkdir done` came back from a power cut with `done` and no `final` in 6 of 12 seeds, beside an idle reader of the volume. ext4 keeps their order.

**Found by:** an independent test of import.

**Cause.** [A folder, mode or owner that the others were told of is durable at once](shared-copies-part-at-power-cut.md), and is picked out of the running transaction.

**What was tried.** Two ways were weighed, and not built. Committing the mount's earlier changes too would hide a missing sync after any rename that a `mkdir` or `chmod` follows, which is a false pass in place of a false failure. Leaving the folder to the journal stopped replicas that only run `mkdir -p`.

**Script.** `tests/known_bugs/kernel/shared-mkdir-overtakes-rename`.
