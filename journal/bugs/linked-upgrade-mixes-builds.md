# A version that was linked into place mixed two builds

**How it showed.** A package manager installed by hard links during a sweep, which passed.

**Cause.** A file with several links [went by times](linked-file-stops-sweep.md) that a link keeps.

**Fix.** Its new `ctime` counts if its folder has one too.

**Test.** `odd_stores::another_version_that_is_linked_into_place_stops_the_sweep`.

**Cost.** A link from elsewhere still stops a sweep if the folder has changed for another reason.

**Found by:** an independent test of earlier fixes.
