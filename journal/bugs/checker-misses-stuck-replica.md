# A checker never saw a replica that had applied nothing

**How it showed.** A checker that compared `db*/ledger` passed, though one replica still had its first ledger.

**Cause.** The checker got a copy of `hosts/`, which has only what was made, changed or moved.

**Fix.** A host that a checker judges also records what it has left unchanged, and that goes into the checker's copy alone. An input is recorded by its path, and joins the run only if the checker opens it. Only the host can say which files those are, since it may have removed some.

**Test.** `checked_files::a_replica_that_has_applied_nothing_disagrees`.

**Cost.** Such a host's template and binds are listed at the end, and copied for each checker. Not measured. Its digest changes.

**Found by:** an independent test of the clients.
