# A shared folder's time misses another's renames and removals

**How it showed.** This is still open. A program polled a folder's `mtime`, and never saw that another host had removed a file in it. Nothing stopped.

**Found by:** an independent test of import.

**Cause.** A folder's status is no look at its list.

**Fix.** None was built. To make it one is a line in the verdict, but `mkdir -p`, `realpath` and Python's importer all ask for a folder's status, with the same call. Services that only rotate their own logs in a common folder would stop.
A fix needs a notice that repeats the time alone, which is a new kind of record.

**Test.** `tests/known_bugs/kernel/shared-folder-time-stands`.

**Cost.** None.
