# Unlinked files take no room in a mount

**How it showed.** Open files that are unlinked don't count toward a mount's size, and each subPath of an emptyDir gets the whole sizeLimit.

**Found by:** an independent test of import.

**Cause.** The recount walks only names, and each mount has a tally of its own.

**Fix.** Open files are counted with the named ones. The parts of an `emptyDir` with a size are mounted from one home.

**Test.** `containers.rs`: `unlinked_files_and_all_parts_count_toward_a_size`.

**Cost.** `logs` and faults know such a volume by a path in `/.volumes`.
