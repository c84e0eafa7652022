# One failed `stat` of the real disk left a gap in a stored file

**How it showed.** With one `EIO` from `stat`, `run` exited with 0 and `verify` passed, but a file in `hosts/` had 64 KiB of zeros in its middle.

**Cause.** `create_dir_all` reports a folder whose `stat` fails as a file that is in the way. A guest's names can cause that, so the piece was left out, and the next was written behind it.

**Fix.** After that error we look ourselves. If it is a folder we go on, and if the disk fails again the run has no result.

**Test.** `sweep::nor_does_a_failed_stat_leave_a_gap_in_a_stored_file`.

**Cost.** None.

**Found by** an independent tester of the core.
