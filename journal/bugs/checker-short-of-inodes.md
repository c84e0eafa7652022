# A checker's room was tried with one file

**How it showed.** The temporary folder had two free inodes. The trial of its room passed, a tool in the checker's pipeline couldn't write its files, and a checker that drops that tool's status passed.

**Cause.** The trial wrote one file, and asked only for free bytes.

**Fix.** A disk with under 1,024 free inodes has no room. Like the 4 MiB, that is a bound and no proof. So the room is also looked at every 2 ms while the checker runs, which sees a tool that uses it up and then cleans up.

**Test.** `a_checker_that_is_short_of_inodes_passes_no_wrong_run` and the test after it in `machines_trouble.rs`.

**Cost.** Two `statvfs` calls every 2 ms of a checker. A checker's failure on a nearly full disk now gives exit status 4 in a plain run too.

**Found by:** an independent test of [the fix for a checker's room](checker-room-misjudged.md).
