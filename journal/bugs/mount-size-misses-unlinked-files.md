# Unlinked files take no room in a mount

**How it showed.** Open files that are unlinked don't count toward a mount's size, and each subPath of an emptyDir gets the whole sizeLimit.

**Found by:** an independent test of import.

**Cause.** The recount walks only names, and each mount has a tally of its own.

**Fix.** None yet. The tally could keep a file until it is freed, and be shared by a volume's parts. That was not tried, for lack of time.

**Test.** `tests/known_bugs/connectors/mount-size-misses-unlinked-files`, which is expected to fail.

**Cost.** None.
