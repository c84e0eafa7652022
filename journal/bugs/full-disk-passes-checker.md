# A checker on a full disk passed a wrong run

**Found by:** a review of the code of sweeps.

**How it showed.** `! sort … | uniq -d | grep .` found no duplicate, since `sort` couldn't write. The seed was stored as passed.

**Cause.** Only a checker's failure was [doubted](../machines-trouble.md).

**Fix.** A pass with under 4 MiB free, beside the run or in the temporary folder, is the machine's failure, [in any command](checker-room-misjudged.md). A disk that is full only while the checker runs was [seen later](checker-short-of-inodes.md).

**Test.** `a_checker_whose_tools_meet_a_full_disk_passes_no_seed` in `tests/tests/machines_trouble.rs`.

**Cost.** On such a disk a sweep ends with 4 even if its checker writes nothing.
