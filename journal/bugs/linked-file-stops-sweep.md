# A hard link to an unchanged file stopped a sweep

**How it showed.** A file that only a later seed read was linked from elsewhere, as package managers do, and the sweep ended with 2.

**Cause.** [The check for a newer build](late-file-mixes-builds.md) went by `ctime`.

**Fix.** A file with several links counts as changed only if it was also modified, or [its folder has changed](linked-upgrade-mixes-builds.md).

**Test.** `odd_stores::a_file_that_is_only_linked_from_elsewhere_stops_no_sweep`.

**Cost.** Such a file is not noticed if it is overwritten in place and given an old time. A `touch` still stops the sweep, since nothing tells it from a rebuild of a file that no seed has read; the same command goes on.

**Found by:** an independent test of hunts and tools.
